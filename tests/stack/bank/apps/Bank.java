import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.Channel;
import com.rabbitmq.client.DefaultConsumer;
import com.rabbitmq.client.Envelope;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.SQLException;
import java.util.Hashtable;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import javax.naming.Context;
import javax.naming.directory.InitialDirContext;

/** The bank's Java services. Usage: java Bank NAME PORT FOLDER */
public class Bank {
  static final String READ = "SELECT text FROM items WHERE id = ? % 1000";
  static final String WRITE = "INSERT INTO events (item) VALUES (?)";

  public static void main(String[] arguments) throws Exception {
    var platform = new Platform(Integer.parseInt(arguments[1]), arguments[2]);
    switch (arguments[0]) {
      case "mobile-api" -> platform.serve(true, mobileApi());
      case "login" -> platform.serve(false, login());
      case "accounts" -> platform.serve(false, accounts());
      case "payments" -> platform.serve(false, payments());
      case "ledger" -> platform.serve(true, ledger());
      case "auditor" -> audit();
      default -> throw new IllegalArgumentException("no service is named " + arguments[0]);
    }
  }

  static String anyAccountsReplica() {
    return "http://jvm" + ThreadLocalRandom.current().nextInt(1, 3) + ".bank.test:8002";
  }

  static CompletableFuture<String> start(HttpClient client, String url) {
    var request = HttpRequest.newBuilder(URI.create(url)).build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(response -> {
      if (response.statusCode() != 200) throw new IllegalStateException(response.toString());
      return response.body();
    });
  }

  static Platform.Handler mobileApi() {
    var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    return (page, customer) -> {
      start(client, "http://login.bank.test:8001/verify/" + customer).join();
      if (page.equals("transfer")) return start(client, "http://payments.bank.test:8003/transfer/" + customer).join();
      var balance = start(client, anyAccountsReplica() + "/balance/" + customer);
      var profile = start(client, "http://customers.bank.test:9292/profile/" + customer);
      var home = balance.join() + profile.join();
      Platform.work(1);
      start(client, "http://analytics.bank.test:8011/event/" + customer);
      return home;
    };
  }

  static Platform.Handler login() {
    var settings = new Hashtable<>(Map.of(
        Context.INITIAL_CONTEXT_FACTORY, "com.sun.jndi.ldap.LdapCtxFactory",
        Context.PROVIDER_URL, "ldap://directory.bank.test",
        "com.sun.jndi.ldap.connect.pool", "true"));
    return (page, customer) -> {
      var directory = new InitialDirContext(settings);
      try {
        var entry = directory.getAttributes("uid=" + customer % 1000 + ",o=bank");
        Platform.work(0.5);
        return entry.toString();
      } finally {
        directory.close();
      }
    };
  }

  static Platform.Handler accounts() {
    var pool = Platform.pool("core-db.bank.test:3306", "");
    return (page, account) -> {
      String answer;
      try (var connection = pool.getConnection()) {
        answer = Platform.execute(connection, READ, account);
        if (page.equals("joint")) return answer;
        answer += Platform.execute(connection, READ, account + 1);
      }
      // One account in five has a second holder, whose side the service gets through its own API.
      return account % 5 == 0 ? answer + Platform.fetch(anyAccountsReplica() + "/joint/" + account) : answer;
    };
  }

  static Platform.Handler payments() throws Exception {
    var broker = Platform.broker();
    var channels = new ArrayBlockingQueue<Channel>(8);
    while (channels.remainingCapacity() > 0) {
      var channel = broker.createChannel();
      channel.confirmSelect();
      channels.add(channel);
    }
    return (page, account) -> {
      Platform.fetch(anyAccountsReplica() + "/balance/" + account);
      Platform.fetch("http://risk.bank.test:8010/score/" + account);
      Platform.work(3);
      var entry = Platform.fetch("https://ledger.bank.test:8444/post/" + account);
      var channel = channels.take();
      try {
        channel.basicPublish("", "notifier", null, String.valueOf(account).getBytes());
        channel.waitForConfirms();
      } finally {
        channels.add(channel);
      }
      return entry;
    };
  }

  static Platform.Handler ledger() throws Exception {
    var pool = Platform.pool("ledger-db.bank.test:3307", "&useSsl=true&serverSslCert=/var/lib/bank/tls.pem");
    pool.setAutoCommit(false);
    var unconfirmed = Platform.broker().createChannel();
    return (page, account) -> {
      try (var connection = pool.getConnection()) {
        if (page.equals("entries")) {
          var entries = Platform.execute(connection, "SELECT text FROM items WHERE id >= ? % 980 LIMIT 20", account);
          connection.commit();
          Platform.work(1);
          return entries;
        }
        Platform.execute(connection, WRITE, account);
        Platform.execute(connection, WRITE, -account);
        connection.commit();
      }
      synchronized (unconfirmed) {
        unconfirmed.basicPublish("", "auditor", null, String.valueOf(account).getBytes());
      }
      return "posted";
    };
  }

  static void audit() throws Exception {
    var pool = Platform.pool("warehouse.bank.test:3307", "");
    var channel = Platform.broker().createChannel();
    channel.queueDeclare("auditor", false, false, false, null);
    channel.basicQos(50);
    channel.basicConsume("auditor", new DefaultConsumer(channel) {
      @Override
      public void handleDelivery(String tag, Envelope envelope, AMQP.BasicProperties properties, byte[] body)
          throws IOException {
        try (var connection = pool.getConnection()) {
          Platform.execute(connection, WRITE, Integer.parseInt(new String(body)));
        } catch (SQLException failure) {
          throw new IOException(failure);
        }
        if (properties.getReplyTo() != null) channel.basicPublish("", properties.getReplyTo(), null, body);
        channel.basicAck(envelope.getDeliveryTag(), false);
      }
    });
  }
}
