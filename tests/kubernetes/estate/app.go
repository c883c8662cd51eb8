// Every program of the estate: an HTTP server that calls others for each request, or a worker that does so by itself.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"
)

var client = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 16}}

// Calls each server in turn. A failure skips none, so that every rate stays as the estate gives it.
func callAll(servers []string) {
	for _, server := range servers {
		request, err := http.NewRequest("GET", "http://"+server+"/", nil)
		if err != nil {
			log.Fatal(err)
		}
		// Connections are kept, but not for ever, so that new replicas get their share.
		request.Close = rand.Intn(20) == 0
		reply, err := client.Do(request)
		if err != nil {
			log.Print(err)
			continue
		}
		io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
		fmt.Println("called", server, time.Now().Unix())
	}
}

func serve(address string, servers []string) {
	http.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/", func(reply http.ResponseWriter, _ *http.Request) {
		callAll(servers)
		io.WriteString(reply, "ok\n")
	})
	log.Fatal(http.ListenAndServe(address, nil))
}

func work(rate float64, servers []string) {
	for next := time.Now(); ; time.Sleep(time.Until(next)) {
		go callAll(servers)
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
}

func main() {
	listen := flag.String("listen", "", "where to serve")
	rate := flag.Float64("rate", 0, "rounds of calls a second that it makes by itself")
	lifetime := flag.Duration("for", 1000*time.Hour, "how long to run")
	flag.Parse()
	rand.Seed(time.Now().UnixNano())
	if *listen != "" {
		go serve(*listen, flag.Args())
	}
	if *rate > 0 {
		go work(*rate, flag.Args())
	}
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	select {
	case <-time.After(*lifetime):
	case <-stop:
		if *listen != "" {
			time.Sleep(2 * time.Second) // until kube-proxy leads no new connection here
		}
	}
}
