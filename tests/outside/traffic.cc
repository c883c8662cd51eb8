// Stand-in services, their clients, a tap and a stall probe. Shares no code with Ripplemap.
// Each caller logs three delays that the kernel timed: SYN to SYN-ACK, and each message's write to its
// arrival.
//
//   traffic serve LOG EPOCH PORT[=CALL,...]...
//     CALL is IP:PORT:CHANCE:N:UNTIL:HOW:WAIT. It moves round N ports, 20 s on each.
//   traffic load LOG IP PORT HIGH LOW PERIOD HOW TURNS
//     Poisson. The rate alternates between HIGH and LOW every PERIOD s.
//   traffic tap LOG
//     On the router, logs each reply that was late on leaving its host.
//   traffic probe LOG LAST
//     On the router, logs each stall of a CPU. Those up to LAST run the traffic.
//
// HOW is n (a new connection), p (a pooled one) or u (UDP). A call with WAIT 0 is made after the answer.
// A client's request takes TURNS exchanges on one connection, 5 ms apart.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/tcp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

struct Row {
  int64_t start, sent, replied, id, parent;
  uint32_t src, dst;
  int32_t syn_us, request_us, reply_us, below_us;
  uint16_t sport, dport, caller;
  int16_t cpu, reply_cpu, resent, ok, how, opened, waited, turn, unused;
};
struct Request {
  int64_t sent, id;
};
struct Reply {
  int64_t written, id;
  int32_t request_us, below_us, cpu, unused[3];
};
struct Callee {
  char ip[20], how;
  int port, count, until, wait;
  double chance;
};
int out;
thread_local std::mt19937_64 dice{std::random_device{}()};
int64_t Micros(timespec t) { return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
int64_t Now() {
  timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return Micros(t);
}
void Priority(int level) {
  sched_param p{level};
  sched_setscheduler(0, SCHED_FIFO, &p);
}
template <class T>
void Set(int fd, int name, T value) {
  setsockopt(fd, SOL_SOCKET, name, &value, sizeof value);
}
void Watch(int poller, int op, int fd) {
  epoll_event event{EPOLLIN | EPOLLONESHOT, {.fd = fd}};
  epoll_ctl(poller, op, fd, &event);
}

// Returns the kernel's stamp of the message's arrival, or 0.
int64_t Receive(int fd, void* into, size_t size, sockaddr_in* from = nullptr, ssize_t* got = nullptr) {
  char control[64];
  iovec data{into, size};
  msghdr message{from, socklen_t(from ? sizeof *from : 0), &data, 1, control, sizeof control};
  ssize_t n = recvmsg(fd, &message, 0);
  if (got) *got = n;
  auto* stamp = n == ssize_t(size) || (got && n > 0) ? CMSG_FIRSTHDR(&message) : nullptr;
  return stamp ? Micros(*(timespec*)CMSG_DATA(stamp)) : 0;
}

// Returns the time for which this call, and those made for it, were held.
int Call(const char* ip, int port, char how, int caller = 0, int64_t parent = 0, bool waited = true,
         int16_t turn = 0, bool last = true) {
  static std::mutex mutex;
  static std::map<std::pair<uint32_t, int>, std::vector<int>> pools;
  sockaddr_in to{AF_INET, htons(port), {inet_addr(ip)}}, me{};
  thread_local int kept = -1;  // between the exchanges of one request
  int fd = std::exchange(kept, -1);
  if (std::scoped_lock lock(mutex); fd < 0 && how != 'n')
    if (auto& idle = pools[{to.sin_addr.s_addr, port}]; !idle.empty()) fd = idle.back(), idle.pop_back();
  tcp_info info{};
  socklen_t size = sizeof info, me_size = sizeof me;
  Row row{.start = Now(),
          .id = int64_t(dice() >> 1),
          .parent = parent,
          .dst = ntohl(to.sin_addr.s_addr),
          .dport = uint16_t(port),
          .caller = uint16_t(caller),
          .cpu = int16_t(sched_getcpu()),
          .how = how,
          .opened = fd < 0,
          .waited = waited,
          .turn = turn};
  bool open = true;
  if (fd < 0) {
    fd = socket(AF_INET, how == 'u' ? SOCK_DGRAM : SOCK_STREAM, 0);
    Set(fd, SO_TIMESTAMPNS, 1), Set(fd, SO_LINGER, linger{1, 0}), Set(fd, SO_SNDTIMEO, timeval{3}),
        Set(fd, SO_RCVTIMEO, timeval{3});
    row.start = Now(), open = connect(fd, (sockaddr*)&to, sizeof to) == 0;
  }
  if (open) {
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size), getsockname(fd, (sockaddr*)&me, &me_size);
    row.syn_us = row.opened ? info.tcpi_rtt : 0, row.src = ntohl(me.sin_addr.s_addr),
    row.sport = ntohs(me.sin_port);
    int before = row.opened ? 0 : info.tcpi_total_retrans;
    Request request{row.sent = Now(), row.id};
    Reply reply;
    if (int64_t at; send(fd, &request, sizeof request, MSG_NOSIGNAL) > 0 &&
                    (at = Receive(fd, &reply, sizeof reply)) && reply.id == row.id) {
      row.ok = 1, row.replied = reply.written, row.below_us = reply.below_us, row.reply_cpu = reply.cpu;
      row.request_us = reply.request_us, row.reply_us = at - reply.written;
    }
    getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size), row.resent = info.tcpi_total_retrans - before;
  }
  if (row.ok && !last)
    kept = fd;
  else if (how == 'n' || !row.ok)
    close(fd);
  else if (std::scoped_lock lock(mutex); true)
    pools[{to.sin_addr.s_addr, port}].push_back(fd);
  if (write(out, &row, sizeof row) < 0) abort();
  int held = row.below_us;
  for (int us : {row.syn_us, row.request_us, row.reply_us}) held += us > 900 ? us : 0;
  return held;
}

void Serve(int64_t epoch, char** specs) {
  static std::map<int, std::vector<Callee>> callees;
  static struct {
    int port;
    char kind;
  } sockets[65536];  // l(istener), c(onnection) or u(dp)
  int poller = epoll_create1(0);
  for (; *specs; ++specs) {
    int port = atoi(strtok(*specs, "="));
    auto& made = callees[port];
    for (Callee c; char* text = strtok(0, ","); made.push_back(c))
      sscanf(text, "%19[^:]:%d:%lf:%d:%d:%c:%d", c.ip, &c.port, &c.chance, &c.count, &c.until, &c.how,
             &c.wait);
    for (int type : {SOCK_STREAM, SOCK_DGRAM}) {
      int fd = socket(AF_INET, type | SOCK_NONBLOCK, 0);
      sockaddr_in at{AF_INET, htons(port)};
      Set(fd, SO_TIMESTAMPNS, 1);
      if (bind(fd, (sockaddr*)&at, sizeof at) || (type == SOCK_STREAM && listen(fd, 4096))) abort();
      sockets[fd] = {port, type == SOCK_STREAM ? 'l' : 'u'}, Watch(poller, EPOLL_CTL_ADD, fd);
    }
  }
  for (int i = 0; i < 32; ++i)
    std::thread([=] {
      for (epoll_event event;;) {
        if (epoll_wait(poller, &event, 1, -1) != 1) continue;
        const int fd = event.data.fd;
        const int port = sockets[fd].port;
        const char kind = sockets[fd].kind;
        if (kind == 'l') {
          int accepted = accept(fd, 0, 0);
          Watch(poller, EPOLL_CTL_MOD, fd);
          if (accepted >= 0) sockets[accepted] = {port, 'c'}, Watch(poller, EPOLL_CTL_ADD, accepted);
          continue;
        }
        Request request;
        sockaddr_in from{};
        int64_t at = Receive(fd, &request, sizeof request, &from);
        if (kind == 'u') Watch(poller, EPOLL_CTL_MOD, fd);
        if (!at) {
          if (kind == 'c') close(fd);
          continue;
        }
        Reply reply{.id = request.id, .request_us = int32_t(at - request.sent)};
        auto call = [&](bool wait) {
          for (const Callee& c : callees.at(port)) {
            if (c.wait != wait || Now() > epoch + c.until * 1000000L) continue;
            usleep(std::lognormal_distribution<>(5.3, 0.4)(dice));
            if (std::bernoulli_distribution(c.chance)(dice))
              reply.below_us +=
                  Call(c.ip, c.port + (Now() - epoch) / 20000000 % c.count, c.how, port, request.id, wait);
          }
        };
        call(true), usleep(150);
        reply.cpu = sched_getcpu(), reply.written = Now();
        sendto(fd, &reply, sizeof reply, MSG_NOSIGNAL, kind == 'u' ? (sockaddr*)&from : 0,
               kind == 'u' ? sizeof from : 0);
        if (kind == 'c') Watch(poller, EPOLL_CTL_MOD, fd);
        call(false);
      }
    }).detach();
}

void Tap() {
  int fd = socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ALL)), one = 1;
  sock_filter code[] = {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 9),
                        BPF_JUMP(BPF_JMP | BPF_JEQ, IPPROTO_UDP, 0, 2),
                        BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 2),
                        BPF_JUMP(BPF_JMP | BPF_JEQ, 28 + sizeof(Reply), 2, 5),
                        BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 2),
                        BPF_JUMP(BPF_JMP | BPF_JEQ, 52 + sizeof(Reply), 0, 3),
                        BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 14),
                        BPF_JUMP(BPF_JMP | BPF_JEQ, 8, 0, 1),  // from a mesh host, 10.N.8.M
                        BPF_STMT(BPF_RET, 128),
                        BPF_STMT(BPF_RET, 0)};
  Set(fd, SO_ATTACH_FILTER, sock_fprog{std::size(code), code}), Set(fd, SO_TIMESTAMPNS, 1),
      Set(fd, SO_RCVBUFFORCE, 64 << 20);
  setsockopt(fd, SOL_PACKET, PACKET_IGNORE_OUTGOING, &one, sizeof one), fcntl(fd, F_SETFL, O_NONBLOCK);
  for (;;) {
    char packet[128];
    ssize_t size;
    int64_t at = Receive(fd, packet, sizeof packet, nullptr, &size);
    if (!at) {
      usleep(20000);
      continue;
    }
    Reply reply;
    memcpy(&reply, packet + size - sizeof reply, sizeof reply);
    if (int64_t late[2] = {reply.id, at - reply.written}; late[1] > 500 && late[1] < 10000000)
      (void)!write(out, late, sizeof late);
  }
}

// Logs each time that this CPU wakes a real-time thread late. If it runs the traffic, the probe does as the
// traffic does: it ranks just above it, and sends a message, but by a way that has no agent.
void Probe(int cpu, bool runs_traffic) {
  cpu_set_t one{};
  CPU_SET(cpu, &one);
  sched_setaffinity(0, sizeof one, &one), Priority(runs_traffic ? 11 : 90);
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in me{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof me;
  if (bind(fd, (sockaddr*)&me, size) || getsockname(fd, (sockaddr*)&me, &size)) abort();
  for (int64_t gap[3] = {0, Now(), cpu};;) {
    gap[0] = gap[1], usleep(400);
    if (char byte = 0; runs_traffic && sendto(fd, &byte, 1, 0, (sockaddr*)&me, size) > 0)
      recv(fd, &byte, 1, 0);
    gap[1] = Now();
    if (gap[1] - gap[0] > 600) (void)!write(out, gap, sizeof gap);
  }
}

int main(int, char** v) {
  out = open(v[2], O_WRONLY | O_CREAT | O_APPEND, 0644);
  Set(socket(AF_INET, SOCK_STREAM, 0), SO_TIMESTAMPNS, 1);  // keeps the kernel stamping
  std::string mode = v[1];
  if (mode == "tap") Tap();
  Priority(10);
  if (mode == "serve") Serve(atoll(v[3]), v + 4);
  for (int i = 0; mode == "load" && i < 32; ++i)
    std::thread([=] {  // one schedule for all threads, so no call waits for another
      static std::mutex mutex;
      static int64_t next = Now();
      for (double high = atof(v[5]), low = atof(v[6]);;) {
        mutex.lock();
        do next = std::max(next, Now() - 20000) + std::exponential_distribution<>(high / 1e6)(dice);
        while (!(next / 1000000 / atoi(v[7]) % 2 || std::bernoulli_distribution(low / high)(dice)));
        timespec at{next / 1000000, next % 1000000 * 1000};
        mutex.unlock();
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &at, 0);
        for (int64_t turn = 0, id = dice() >> 1; turn < atoi(v[9]); ++turn) {
          if (turn) usleep(5000);
          Call(v[3], atoi(v[4]), v[8][0], 0, id, true, turn, turn + 1 == atoi(v[9]));
        }
      }
    })
        .detach();
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof cpus, &cpus);
  for (int cpu = 0; mode == "probe" && cpu < CPU_SETSIZE; ++cpu)
    if (CPU_ISSET(cpu, &cpus)) std::thread(Probe, cpu, cpu <= atoi(v[3])).detach();
  pause();
}
