// Servers and clients of several protocols, made with ordinary libraries, for `agent_bench protocols`.
//
//	protocols serve KIND
//	protocols ask KIND RATE SECONDS
//
// A client asks at random times. It prints a line for each request: its connection's port, or 0 if all its
// requests share their connections, and the times at which it was made and answered, in microseconds.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"database/sql"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lib/pq"
	"github.com/nats-io/nats.go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

const address = "10.9.0.2:8000"
const poolSize = 8

var trustAll = &tls.Config{InsecureSkipVerify: true}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// gRPC messages are plain text, so that no code has to be generated.
type textCodec struct{}

func (textCodec) Marshal(value any) ([]byte, error) { return []byte(value.(string)), nil }
func (textCodec) Unmarshal([]byte, any) error       { return nil }
func (textCodec) Name() string                      { return "text" }
func (textCodec) String() string                    { return "text" }

func serve(kind string) {
	listener := must(net.Listen("tcp", address))
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		io.WriteString(response, strings.Repeat("r", 100+rand.Intn(2000)))
	}))
	if kind == "grpc" {
		web.StartTLS() // for its certificate
		answer := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return strings.Repeat("r", 50+rand.Intn(100)), decode(nil)
		}
		server := grpc.NewServer(grpc.CustomCodec(textCodec{}), grpc.Creds(credentials.NewServerTLSFromCert(&web.TLS.Certificates[0])))
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "S", Methods: []grpc.MethodDesc{{MethodName: "M", Handler: answer}}}, nil)
		check(server.Serve(listener))
	}
	web.Listener = listener
	if kind == "https" {
		web.StartTLS()
	} else {
		web.Start()
	}
	select {}
}

// Remembers the port of the latest connection that it made.
type dialer struct{ port int }

func (d *dialer) Dial(network, _ string) (net.Conn, error) {
	connection := must(net.Dial(network, address))
	d.port = must(strconv.Atoi(strings.Split(connection.LocalAddr().String(), ":")[1]))
	return connection, nil
}

func (d *dialer) DialTimeout(network, to string, _ time.Duration) (net.Conn, error) {
	return d.Dial(network, to)
}

func (d *dialer) DialContext(_ context.Context, network, to string) (net.Conn, error) {
	return d.Dial(network, to)
}

// A body that comes in pieces, with pauses.
type slowBody struct{ pieces, bytes int }

func (body *slowBody) Read(to []byte) (int, error) {
	if body.pieces == 0 {
		return 0, io.EOF
	}
	body.pieces--
	time.Sleep(2 * time.Millisecond)
	return copy(to, make([]byte, body.bytes)), nil
}

// Returns a function that makes one request and waits for its answer.
func pooledClient(kind string, d *dialer) func() {
	switch kind {
	case "postgres":
		connector := must(pq.NewConnector("postgres://postgres@" + address + "?sslmode=disable"))
		connector.Dialer(d)
		database := sql.OpenDB(connector)
		return func() { must(database.Exec(fmt.Sprint("SELECT ", rand.Intn(1000)))) }
	case "dns":
		resolver := net.Resolver{PreferGo: true, Dial: d.DialContext}
		return func() { must(resolver.LookupIP(context.Background(), "ip4", "name.test.")) }
	}
	client := http.Client{Transport: &http.Transport{
		DialContext: d.DialContext, TLSClientConfig: trustAll, DisableKeepAlives: kind == "one-shot-tls",
		ExpectContinueTimeout: time.Second}}
	return func() {
		url := "http://" + address + "/" + strings.Repeat("p", rand.Intn(100))
		request := must(http.NewRequest("GET", url, nil))
		switch kind {
		case "one-shot-tls":
			request.URL.Scheme = "https"
		case "100-continue":
			request = must(http.NewRequest("POST", url, strings.NewReader(strings.Repeat("b", 2000))))
			request.Header.Set("Expect", "100-continue")
		case "upload":
			request = must(http.NewRequest("POST", url, &slowBody{pieces: 12, bytes: 1000 << rand.Intn(6)}))
		}
		response := must(client.Do(request))
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

// Returns a function that starts one request, and calls `done` with its answer.
func newClient(kind string) func(done func(port int)) {
	waiting := make(chan func(int), 1<<20)
	switch kind {
	case "redis", "redis-nagle":
		connection := must(net.Dial("tcp", address)).(*net.TCPConn)
		check(connection.SetNoDelay(kind == "redis"))
		go func() {
			for lines := bufio.NewScanner(connection); lines.Scan(); {
				(<-waiting)(0)
			}
		}()
		return func(done func(int)) {
			waiting <- done
			fmt.Fprintf(connection, "INCR counter:%06d\r\n", rand.Intn(1000))
		}
	case "nats":
		subscriber, publisher := must(nats.Connect(address)), must(nats.Connect(address))
		must(subscriber.Subscribe("news", func(*nats.Msg) { (<-waiting)(0) }))
		check(subscriber.Flush())
		return func(done func(int)) {
			waiting <- done
			check(publisher.Publish("news", make([]byte, 100)))
		}
	case "grpc":
		connection := must(grpc.Dial(address, grpc.WithBlock(), grpc.WithTransportCredentials(credentials.NewTLS(trustAll))))
		return func(done func(int)) {
			go func() {
				check(connection.Invoke(context.Background(), "/S/M", strings.Repeat("q", 40+rand.Intn(40)), nil, grpc.ForceCodec(textCodec{})))
				done(0)
			}()
		}
	}
	pool := make(chan func(func(int)), poolSize)
	for i := 0; i < poolSize; i++ {
		d := &dialer{}
		ask := pooledClient(kind, d)
		pool <- func(done func(int)) { ask(); done(d.port) }
	}
	return func(done func(int)) {
		member := <-pool
		go func() { member(done); pool <- member }()
	}
}

func ask(kind string, rate float64, duration time.Duration) {
	start := newClient(kind)
	var lines strings.Builder
	var lock sync.Mutex
	var open sync.WaitGroup
	for due, end := time.Now(), time.Now().Add(duration); due.Before(end); {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		for time.Until(due) > 0 {
			pause := syscall.NsecToTimespec(int64(time.Until(due)))
			syscall.Nanosleep(&pause, nil) // time.Sleep would round up to a millisecond
		}
		made := time.Now()
		open.Add(1)
		start(func(port int) {
			answered := time.Now()
			lock.Lock()
			defer lock.Unlock()
			fmt.Fprintln(&lines, port, made.UnixMicro(), answered.UnixMicro())
			open.Done()
		})
	}
	open.Wait()
	fmt.Print(lines.String())
}

func main() {
	if os.Args[1] == "serve" {
		serve(os.Args[2])
	}
	ask(os.Args[2], must(strconv.ParseFloat(os.Args[3], 64)), time.Duration(must(strconv.Atoi(os.Args[4])))*time.Second)
}
