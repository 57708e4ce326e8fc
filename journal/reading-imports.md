# Reading an import: every byte is accounted for

An independent check found six ways in which `ImportTable` said `COMPLETED`, or "the table has all the others", without having read its files (D1032 to D1037). All came from three assumptions: that a listing's size is the file's, that a line is an item, and that whatever can't be parsed is *one* bad item.

**The rule.** One version of each object is read to its end. Each stretch of it is an item, or one counted error. If a stretch may stand for several items, the import fails, and names the line.

## One version

| option | verdict |
|---|---|
| Note each object's ETag in the listing, and send `If-Match` | The note is stored, so it would need level 6, and a node of 0.5 would ignore it. An object that is replaced before its turn would fail for nothing |
| One long `GET`, or one open file | A node reads at its paced rate, so a connection would stand open for hours, and a call on a hung folder can't be given up |
| **Each part says its version, and the reader compares it with the first** | Chosen. No format changes, and it needs nothing that a store may ignore |

In a folder, the version is the inode, the size and the time of the last change. A program that writes a file in place, and pauses for the whole of a read, can't be seen.

## JSON and Ion

`json.Decoder` reads values that share a line, but can't go on after a bad one, and DynamoDB counts a bad line and goes on. So a small splitter counts braces outside strings, for both formats. A line feed always ends a record, which finds the place again after any damage.

The first design ended a record wherever its braces closed. One stray brace would then have stored half of an item. So a value ends a record only if another value or the line's end follows.

Malformed text with two `Item` keys fails the import. Counting those keys in *every* bad record was rejected, since a game's inventory may well have an attribute of that name.

## CSV

Package `csv` was dropped for a reader of about 100 lines. It ends no line at CR, turns CRLF into LF between quotes, which already took code to undo, and can't say that a quote ran to the end.

Turning every bare CR into LF beforehand was rejected: in a file of LF lines it would cut a value short, and store that. The file's first line end decides instead.

Joined files repeat their header. After a byte order mark that is certain, and it is skipped. Without one it counts as an error, since it could be data, and neither storing nor dropping it in silence is safe.

**What can't be told:** an open quote that a later one happens to close, with the right number of fields, is valid CSV.

**Cost.** A quoted record of several lines with the wrong number of fields now fails the import, where it was one error.

## A mistake on the way

The first version took an answer without `Content-Range` for the whole object, and cut the range out of it again. A stand-in that answers 206 without that header then made every restore call its files damaged. A script for D1029 showed it in its output, and passed all the same. Now the status decides. The next try took a short answer for the end of the object, which was [D1301](bugs/d1301-a-broken-answer-passes-for-the-file.md).
