require 'net/http'
require '/var/lib/bank/apps/common'

def fetch(url)
  uri = URI(url)
  Net::HTTP.start(uri.host, uri.port, use_ssl: uri.scheme == 'https', ca_file: '/var/lib/bank/tls.pem') do |http|
    http.get(uri.path).tap(&:value).body
  end
end

# A statement is printed from one of the service's own pages.
run(application do |page, account|
  next fetch("https://ledger.bank.test:8444/entries/#{account}") if page == 'section'

  section = fetch("http://statements.bank.test:9293/section/#{account}")
  work(20)
  section.ljust(40_000)
end)
