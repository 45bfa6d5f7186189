# 780: An app's log could still control the terminal

A tester saw that `logs --json` printed U+009B unescaped, and `logs` U+202E. JSON requires escapes only below U+0020, and `unicode.IsControl` omits the bidirectional controls.

Every command now escapes both kinds, in text and in JSON. The JSON decodes to the same value as before.

Test: `TestLogsCannotControlTheTerminal`.

Cost: right-to-left text shows its direction marks as escapes.
