<?php
// The public site's pages.

function fetch(string $url): string {
  $request = curl_init($url);
  curl_setopt_array($request, [CURLOPT_RETURNTRANSFER => true, CURLOPT_FAILONERROR => true, CURLOPT_TIMEOUT => 10,
                               CURLOPT_CAINFO => '/var/lib/bank/tls.pem']);
  return curl_exec($request) ?: throw new RuntimeException(curl_error($request));
}

function work(float $median_ms): void {
  $normal = sqrt(-2 * log(1 - lcg_value())) * cos(2 * M_PI * lcg_value());
  $end = hrtime(true) + 1e6 * $median_ms * exp(0.25 * $normal);
  while (hrtime(true) < $end) md5('page');
}

$page = (int)basename($_SERVER['REQUEST_URI']);
$cache = new Memcached('lasting');
if (!$cache->getServerList()) $cache->addServer('cache.bank.test', 11211);
$menu = $cache->get('menu');
$database = new mysqli('crm-db.bank.test', 'bank', '', 'bank');
$text = $database->query('SELECT text FROM items WHERE id = ' . $page % 1000)->fetch_column();
$rates = fetch("https://rates.bank.test:8445/quote/$page");
work(10);
echo '<html>', $menu, $rates, str_repeat($text, 30), '</html>';
fastcgi_finish_request();
fetch("http://analytics.bank.test:8011/event/$page");
