package console

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"heatsink/internal/router/audit"
	"heatsink/internal/rpc/wire"
)

const (
	cookieName = "heatsink_session"
	// sessionLife is a long shift.
	sessionLife = 12 * time.Hour
)

// token is a session: ID:EXPIRY:MAC, keyed with the access key's own secret. Any router
// can check one and none has to keep it, and once the key is revoked none can. The key records which have been ended.
func token(key *wire.AccessKey, expiry int64) string {
	claim := key.Id + ":" + strconv.FormatInt(expiry, 10)
	mac := hmac.New(sha256.New, []byte(key.Secret))
	mac.Write([]byte("heatsink console session " + claim))
	return claim + ":" + hex.EncodeToString(mac.Sum(nil))
}

// findSigner returns the key whose secret has made a token, or nil. It also returns the key of that ID, if there is one.
func (c console) findSigner(id string, expiry int64, offered string) (signer, named *wire.AccessKey, _ error) {
	// Comparing tokens rather than secrets takes the same time whatever their lengths.
	made := func(key *wire.AccessKey) bool { return hmac.Equal([]byte(offered), []byte(token(key, expiry))) }
	key, err := c.keys.AccessKey(id)
	if key != nil && !made(key) {
		key, err = c.keys.LatestKey(key)
	}
	if key == nil || !made(key) {
		return nil, key, err
	}
	return key, key, nil
}

// session returns the key of the request's session, or nil if it has no valid one.
func (c console) session(r *http.Request) (_ *wire.AccessKey, expiry int64, _ error) {
	// Cookies don't tell ports apart, so this may be another cluster's.
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return nil, 0, nil
	}
	id, rest, _ := strings.Cut(cookie.Value, ":")
	date, _, _ := strings.Cut(rest, ":")
	expiry, _ = strconv.ParseInt(date, 10, 64) // if it is no number, the token won't match
	switch key, named, err := c.findSigner(id, expiry, cookie.Value); {
	case err != nil:
		return nil, 0, err
	case key == nil:
		c.logFailure(r, named, "The session's cookie was not made with the secret of a valid access key")
	case max(c.now().Unix(), key.SessionsEndedS) >= expiry:
		c.logFailure(r, key, "The session has ended")
	default:
		return key, expiry, nil
	}
	return nil, 0, nil
}

// logFailure takes the key that the request named, or nil if there is none such.
func (c console) logFailure(r *http.Request, key *wire.AccessKey, why string) {
	c.badLogins.Log(func() audit.Failure { return audit.Failure{By: key.GetId(), From: r.RemoteAddr, Why: why} })
}

const keysUnknown = "This router has not yet heard from control"

func (c console) loggedIn(handle func(http.ResponseWriter, *http.Request, *wire.AccessKey)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch key, _, err := c.session(r); {
		case err != nil:
			fail(w, http.StatusServiceUnavailable, keysUnknown)
		case key == nil:
			fail(w, http.StatusUnauthorized, "The session has ended, or its access key was revoked")
		default:
			handle(w, r, key)
		}
	}
}

func (c console) logIn(w http.ResponseWriter, r *http.Request) {
	var in struct{ ID, Secret string }
	if json.NewDecoder(r.Body).Decode(&in) != nil {
		fail(w, http.StatusBadRequest, "Send an ID and a Secret, as JSON")
		return
	}
	expiry := c.now().Add(sessionLife).Unix()
	key, named, err := c.findSigner(in.ID, expiry, token(&wire.AccessKey{Id: in.ID, Secret: in.Secret}, expiry))
	if err != nil {
		fail(w, http.StatusServiceUnavailable, keysUnknown)
		return
	} else if key == nil {
		const why = "There is no such access key, or that is not its secret"
		c.logFailure(r, named, why)
		fail(w, http.StatusUnauthorized, why)
		return
	}
	slog.Info("logged in to the console", "audit", "session", "by", key.Id, "from", r.RemoteAddr)
	setCookie(w, r, token(key, max(expiry, key.SessionsEndedS+1)), int(sessionLife.Seconds()))
	describeSession(w, r, key)
}

// logOut ends the session, and with it the earlier ones of its key, so that one date stands for them all.
// The browser forgets its cookie even if that fails, since it may be left unattended.
func (c console) logOut(w http.ResponseWriter, r *http.Request) {
	setCookie(w, r, "", -1)
	key, expiry, err := c.session(r)
	if key != nil {
		err = c.keys.EndSessions(r.Context(), key, expiry)
	}
	if err != nil {
		respond(w, http.StatusServiceUnavailable, map[string]string{
			"__type": "LoggedOutOnlyHere", "message": "This browser is logged out, but a copy of its cookie may still work: " + err.Error(),
		})
		return
	}
	respond(w, http.StatusOK, struct{}{})
}

func setCookie(w http.ResponseWriter, r *http.Request, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: value, Path: Path, MaxAge: maxAge, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: r.TLS != nil || strings.HasPrefix(r.Header.Get("Origin"), "https:"), // a proxy may have ended TLS
	})
}

// describeSession tells the page what to offer. What it may have is decided at each call.
func describeSession(w http.ResponseWriter, _ *http.Request, key *wire.AccessKey) {
	respond(w, http.StatusOK, map[string]any{"Id": key.Id, "Read": key.Read, "RulesCluster": key.RulesCluster()})
}
