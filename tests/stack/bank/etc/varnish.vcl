vcl 4.1;

backend site {
  .host = "site.bank.test";
  .port = "8080";
}

sub vcl_backend_response {
  set beresp.ttl = 60s;
  set beresp.grace = 0s;
}
