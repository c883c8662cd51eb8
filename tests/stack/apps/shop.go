// The shop's Go programs. The name of the file that is run says which.
package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path"

	_ "github.com/lib/pq"
	"github.com/nats-io/nats.go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

const certificate = "/var/lib/shop/tls.pem"
const key = "/var/lib/shop/tls.key"

// gRPC messages are JSON, so that no code has to be generated.
type jsonCodec struct{}

func (jsonCodec) Marshal(value any) ([]byte, error)      { return json.Marshal(value) }
func (jsonCodec) Unmarshal(data []byte, value any) error { return json.Unmarshal(data, value) }
func (jsonCodec) Name() string                           { return "json" }
func (jsonCodec) String() string                         { return "json" }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func connectToQueue() *nats.Conn {
	return must(nats.Connect("queue.shop.test", nats.MaxReconnects(-1)))
}

// A gRPC server behind TLS.
func tax() {
	// Without binary_parameters a query takes two exchanges, which the pooler may give to different servers.
	database := must(sql.Open("postgres", "postgres://postgres@pooler.shop.test:6432?sslmode=disable&binary_parameters=yes"))
	rate := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var product, percent int
		if err := decode(&product); err != nil {
			return nil, err
		}
		err := database.QueryRow("SELECT id % 20 FROM products WHERE id = $1", product).Scan(&percent)
		return percent, err
	}
	server := grpc.NewServer(grpc.CustomCodec(jsonCodec{}), grpc.Creds(must(credentials.NewServerTLSFromFile(certificate, key))))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Tax", Methods: []grpc.MethodDesc{{MethodName: "Rate", Handler: rate}}}, nil)
	log.Fatal(server.Serve(must(net.Listen("tcp", ":8014"))))
}

// An HTTP server, which runs in a container.
func shipping() {
	trust := must(credentials.NewClientTLSFromFile(certificate, ""))
	taxes := must(grpc.Dial("tax.shop.test:8014", grpc.WithTransportCredentials(trust)))
	queue := connectToQueue()
	http.HandleFunc("/ship/", func(response http.ResponseWriter, request *http.Request) {
		var percent int
		if err := taxes.Invoke(request.Context(), "/Tax/Rate", 1, &percent, grpc.ForceCodec(jsonCodec{})); err != nil {
			http.Error(response, err.Error(), http.StatusBadGateway)
			return
		}
		if err := queue.Publish("shipped", []byte(path.Base(request.URL.Path))); err != nil {
			log.Print(err)
		}
		fmt.Fprintf(response, `{"tax": %d}`, percent)
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}

// A consumer of the queue, with no port.
func notifier() {
	must(connectToQueue().Subscribe("shipped", func(message *nats.Msg) {
		response, err := http.Get("http://mailer.shop.test:8012/send/" + string(message.Data))
		if err != nil {
			log.Print(err)
			return
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
	}))
	select {}
}

func main() {
	map[string]func(){"tax": tax, "shipping": shipping, "notifier": notifier}[path.Base(os.Args[0])]()
}
