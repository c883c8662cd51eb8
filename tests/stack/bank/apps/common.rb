# What the Ruby applications share.
require 'json'

def work(median_ms)
  normal = Math.sqrt(-2 * Math.log(1 - rand)) * Math.cos(2 * Math::PI * rand)
  now = -> { Process.clock_gettime(Process::CLOCK_THREAD_CPUTIME_ID, :float_millisecond) }
  finish = now.call + median_ms * Math.exp(0.25 * normal)
  100.times { rand } while now.call < finish
end

# A Rack application that answers /PAGE/ITEM with what the block returns.
def application
  lambda do |env|
    _, page, item = env['PATH_INFO'].split('/')
    body = yield(page, Integer(item))
    [200, { 'Content-Type' => 'text/plain', 'Content-Length' => body.bytesize.to_s }, [body]]
  end
end
