require 'dalli'
require 'mysql2'
require '/var/lib/bank/apps/common'

run(application do |_, customer|
  cache = Thread.current[:cache] ||= Dalli::Client.new('cache.bank.test:11211', socket_timeout: 10)
  profile = cache.fetch("customer:#{customer}", 50) do
    database = Thread.current[:database] ||= Mysql2::Client.new(host: 'crm-db.bank.test', username: 'bank', database: 'bank')
    database.query("SELECT text FROM items WHERE id = #{customer % 1000}").first
  end
  work(1.5)
  profile.to_json
end)
