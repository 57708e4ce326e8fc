package httpd

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"net"
	"os"
	"regexp"
	"testing"
	"time"
)

// A sealer makes a TLS 1.3 client's records by hand, since package tls can't be made to ask for a key update.
type sealer struct {
	secret   []byte
	sequence uint64
}

func (s *sealer) expand(label string, length int) []byte {
	info := append([]byte{0, byte(length), byte(len("tls13 " + label))}, "tls13 "+label+"\x00"...)
	key, _ := hkdf.Expand(sha256.New, s.secret, string(info), length)
	return key
}

func (s *sealer) seal(records, content []byte, kind byte) []byte {
	block, _ := aes.NewCipher(s.expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce := s.expand("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sequence)
	s.sequence++
	header := []byte{23, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	return aead.Seal(append(records, header...), nonce, append(content, kind), header)
}

// updates returns as many key updates as TLS takes in a row, each of which asks for an answer, and a blank line to start the count again.
func (s *sealer) updates() (records []byte) {
	const handshake, data = 22, 23
	for range 8 {
		records = s.seal(records, []byte{24, 0, 0, 1, 1}, handshake)
		s.secret, s.sequence = s.expand("traffic upd", sha256.Size), 0
	}
	return s.seal(records, []byte("\r\n"), data)
}

// It has a short time limit, and so runs alone: see everyWayAlone.
func TestAnswersToKeyUpdatesDoNotPileUp(t *testing.T) {
	limits := roomy
	limits.Transfer, limits.Idle = 3*time.Second, time.Hour
	s := open(t, &Server{Handler: echo, Limits: limits, Loops: startLoops(t, 1), TLS: &tls.Config{Certificates: certificates()}})
	for _, trusted := range []bool{false, true} {
		socket, err := net.Dial("tcp", s.address)
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		socket.SetDeadline(time.Now().Add(patience))
		var secrets bytes.Buffer
		secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &secrets, DynamicRecordSizingDisabled: true})
		c := &client{Conn: secure, t: t, in: bufio.NewReader(secure)}
		if trusted {
			c.send(post("hello")).expect(200, "hello")
		} else {
			c.send(post("hello", "X-Stranger: 1")).expect(200, "hello")
		}
		if secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
			t.Skip("this machine prefers a cipher that the test can't speak")
		}
		secret, _ := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(secrets.String())[1])
		sealer, sent := sealer{secret: secret, sequence: 1}, 0
		for ; err == nil; sent++ {
			_, err = socket.Write(sealer.updates())
		}
		if os.IsTimeout(err) || sent < 100 {
			t.Errorf("trusted: %t. After %d rounds of updates whose answers weren't read: %v", trusted, sent, err)
		}
	}
}
