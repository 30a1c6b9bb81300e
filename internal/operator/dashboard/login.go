package dashboard

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const (
	minPassword, maxPassword = 12, 256
	maxLoginBytes            = 4 << 10
	// Each address may try this many passwords at once, and then one more each guessEvery.
	guessBurst, guessEvery = 5, 5 * time.Second
	maxGuessers            = 4096
	maxSessions            = 1024
	sessionLife            = 12 * time.Hour
	cookieName             = "lockvault_session"
)

// door knows who has logged in.
type door struct {
	password [sha256.Size]byte
	sessions *lru.Cache[string, time.Time] // when each ends
	guessers *lru.Cache[string, *rate.Limiter]
}

func newDoor(password string) *door {
	d := &door{password: sha256.Sum256([]byte(password))}
	// These fail only for a size that is not positive.
	d.sessions, _ = lru.New[string, time.Time](maxSessions)
	d.guessers, _ = lru.New[string, *rate.Limiter](maxGuessers)
	return d
}

func (d *door) guard(page http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cookie, err := r.Cookie(cookieName); err == nil {
			if ends, _ := d.sessions.Get(cookie.Value); time.Now().Before(ends) {
				page(w, r)
				return
			}
		}
		login := "/login"
		if place := r.URL.RequestURI(); place != "/" {
			login += "?" + url.Values{"next": {place}}.Encode()
		}
		http.Redirect(w, r, login, http.StatusSeeOther)
	})
}

// placeAfterLogin returns the page that was first asked for, if it is one of this dashboard's.
func placeAfterLogin(r *http.Request) string {
	if next := r.URL.Query().Get("next"); ownPage.MatchString(next) {
		return next
	}
	return "/"
}

var ownPage = regexp.MustCompile(`^(/[a-z][a-z.]*)+(\?[!-~]*)?$`)

func (d *door) mayGuess(r *http.Request) bool {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	limiter := rate.NewLimiter(rate.Every(guessEvery), guessBurst)
	if known, found, _ := d.guessers.PeekOrAdd(host, limiter); found {
		limiter = known
	}
	return limiter.Allow()
}

func (d *Dashboard) logIn(w http.ResponseWriter, r *http.Request) {
	if !d.door.mayGuess(r) {
		d.render(w, http.StatusTooManyRequests, "login.html", "Too many tries. Wait a few seconds.")
		return
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxLoginBytes)
	given := sha256.Sum256([]byte(r.PostFormValue("password")))
	if subtle.ConstantTimeCompare(given[:], d.door.password[:]) != 1 {
		d.config.Logger.Warn("a login failed", "from", r.RemoteAddr)
		d.render(w, http.StatusForbidden, "login.html", "That is not the password.")
		return
	}
	d.config.Logger.Info("logged in", "from", r.RemoteAddr)
	token := rand.Text()
	d.door.sessions.Add(token, time.Now().Add(sessionLife))
	// Lax lets a link in an alert open its page. No page changes anything.
	http.SetCookie(w, &http.Cookie{Name: cookieName, Value: token, Path: "/", HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteLaxMode})
	http.Redirect(w, r, placeAfterLogin(r), http.StatusSeeOther)
}

func (d *Dashboard) logOut(w http.ResponseWriter, r *http.Request) {
	if cookie, err := r.Cookie(cookieName); err == nil {
		d.door.sessions.Remove(cookie.Value)
	}
	http.SetCookie(w, &http.Cookie{Name: cookieName, Path: "/", MaxAge: -1})
	http.Redirect(w, r, "/login", http.StatusSeeOther)
}
