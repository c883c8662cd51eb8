require "net/http"

def call(port, id)
  (Thread.current[port.to_s] ||= Net::HTTP.start("127.0.0.1", port)).get("/#{id}")
end

def now = Process.clock_gettime(Process::CLOCK_MONOTONIC, :microsecond)

def work(left)
  last = now
  left -= [-last + (last = now), 50].min while left > 0
end

run(lambda do |env|
  _, mode, us, id = env["PATH_INFO"].split("/")
  if mode == "parallel"
    [9002, 9001].map { |port| Thread.new { Net::HTTP.get("127.0.0.1", "/#{id}", port) } }.each(&:join)
  else
    call(9002, id)
    call(9001, id)
  end
  mode == "nap" ? sleep(us.to_i / 1e6) : work(us.to_i)
  [200, {"Content-Length" => "4"}, ["done"]]
end)
