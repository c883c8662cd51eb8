// The shop's Express applications. Usage: node shop.js NAME PORT
const http = require('http');
const {json} = require('stream/consumers');
const express = require('express');
const redis = require('redis');

// Keeping alive is the default from Node.js 19 on. With no family, each lookup would list the interfaces,
// and so wait for a kernel lock that other tests' namespaces share.
const agent = new http.Agent({keepAlive: true, family: 4});

async function fetchJson(url) {
  const response = await new Promise((resolve, reject) => http.get(url, {agent}, resolve).on('error', reject));
  if (response.statusCode !== 200) throw new Error(`${url}: ${response.statusCode}`);
  return json(response);
}

async function connectRedis(host) {
  const client = redis.createClient({url: `redis://${host}`});
  client.on('error', console.error);
  await client.connect();
  return client;
}

const app = express();

function route(path, handler) {
  app.get(path, (request, response, next) => handler(request.params.id, response).catch(next));
}

const services = {
  async cart() {
    const sessions = await connectRedis('sessions.shop.test');
    route('/cart/:id', async (id, response) => {
      const {price} = await fetchJson(`http://pricing.shop.test:8007/price/${id}`);
      response.json({total: await sessions.incrBy('cart', price)});
    });
  },

  async catalog() {
    const cache = await connectRedis('cache.shop.test');
    route('/product/:id', async (id, response) => {
      const name = await cache.get(`name:${id}`);
      const [price, stock] = await Promise.all([
        fetchJson(`http://pricing.shop.test:8007/price/${id}`),
        fetchJson(`http://inventory.shop.test:8008/stock/${id}`),
      ]);
      response.json({name, ...price, ...stock});
    });
  },

  async payments() {
    route('/charge/:id', async (id, response) => {
      response.json(await fetchJson(`http://fraud.shop.test:8010/score/${id}`));
      fetchJson(`http://mailer.shop.test:8012/send/${id}`).catch(console.error);
    });
  },

  async pricing() {
    const cache = await connectRedis('cache.shop.test');
    route('/price/:id', async (id, response) => {
      response.json({price: Number(await cache.get(`price:${id}`) ?? 10)});
    });
  },

  async search() {
    route('/search/:id', async (id, response) => {
      response.json([await fetchJson(`http://catalog.shop.test:8005/product/${id}`)]);
    });
  },
};

const [name, port] = process.argv.slice(2);
services[name]().then(() => {
  // Longer than nginx keeps an idle connection, so that it never sends a request into a closing one.
  app.listen(Number(port)).keepAliveTimeout = 75000;
});
