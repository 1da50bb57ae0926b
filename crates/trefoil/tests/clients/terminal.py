"""`trefoil shell` at a terminal.

    terminal.py COMMAND...
"""

import os
import pty
import sys

PROMPT, GOES_ON = b"trefoil=>", b"trefoil->"


def converse(*turns: tuple[list[bytes], bytes]) -> None:
    """Each turn waits for some texts, in their order, and then sends all its keys at once."""
    child, terminal = pty.fork()
    if child == 0:
        os.execve(sys.argv[1], sys.argv[1:], {**os.environ, "TERM": "xterm"})
    screen = b""
    for texts, keys in turns:
        for text in texts:
            while text not in screen:
                screen += os.read(terminal, 4096)
            screen = screen.partition(text)[2]
        os.write(terminal, keys)
    assert os.waitpid(child, 0)[1] == 0


converse(([PROMPT], b"DELETE FROM codes\r"), ([GOES_ON], b"\x04"))
converse(([PROMPT], b"DELETE FROM codes\rWHERE n = 1\r"), ([GOES_ON], b"; ANALYZE;\r"), ([b"ANALYZE\r\n", PROMPT], b"\\q\r"))
converse(([PROMPT], b"SET snapshot = x;\r" + b"DELETE FROM codes;\r" * 100), ([b"RESET snapshot", PROMPT], b"\\q\r"))
converse(
    ([PROMPT], b"BEGIN; DELETE FROM codes; SELECT SUM(cost) FROM visits;\r"),
    ([b"DELETE\r\n", b"Planning"], b"\x03"),
    ([b"cancelled", PROMPT], b"COMMIT;\r"),
    ([b"ROLLBACK", PROMPT], b"\\q\r"),
)
