package status

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	readPatience   = 10 * time.Second
	writePatience  = time.Minute
	idlePatience   = 2 * time.Minute
	maxHeaderBytes = 32 << 10
)

// ServeHTTP answers requests until ctx ends, and then closes the listener and returns nil.
// Every wait and every header is bounded.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler: handler, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ReadTimeout: readPatience, WriteTimeout: writePatience, IdleTimeout: idlePatience, MaxHeaderBytes: maxHeaderBytes,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
