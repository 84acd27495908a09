"""A minimal SMB 2.1 client with an anonymous session."""

import os
import socket
import struct

from case_exports import SMB_PORT

NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, CLOSE, WRITE, LOCK = 0, 1, 3, 5, 6, 9, 10
LOCK_SHARED, LOCK_EXCLUSIVE, LOCK_UNLOCK, LOCK_FAIL_IMMEDIATELY = 1, 2, 4, 0x10
GENERIC_READ, GENERIC_WRITE = 0x80000000, 0x40000000
STATUS_PENDING, STATUS_MORE_PROCESSING_REQUIRED = 0x103, 0xC0000016
HEADER_FORMAT = "<4sHHIHHIIQIIQ16s"


class SmbError(Exception):
    pass


class SmbClient:
    def __init__(self):
        self._socket = socket.create_connection(("127.0.0.1", SMB_PORT))
        self._stream = self._socket.makefile("rb")
        self._message_id = self._tree_id = self._session_id = 0
        # smbd serves all connections with one client GUID in one process.
        self._call(NEGOTIATE, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 0, os.urandom(16), 0, 0x210))
        flags = struct.pack("<I", 0xA05)
        for token in (b"NTLMSSP\0\1\0\0\0" + flags + bytes(16),
                      b"NTLMSSP\0\3\0\0\0" + struct.pack("<HHI", 0, 0, 64) * 6 + flags):
            self._call(SESSION_SETUP,
                       struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token)
        path = "\\\\127.0.0.1\\arenafs".encode("utf-16le")
        self._call(TREE_CONNECT, struct.pack("<HHHH", 9, 0, 72, len(path)) + path)

    def _call(self, command, body):
        message = struct.pack(HEADER_FORMAT, b"\xfeSMB", 64, 1, 0, command, 8, 0, 0,
                              self._message_id, 0, self._tree_id, self._session_id, b"") + body
        self._message_id += 1
        self._socket.sendall(struct.pack(">I", len(message)) + message)
        status = STATUS_PENDING
        while status == STATUS_PENDING:
            reply = self._stream.read(struct.unpack(">I", self._stream.read(4))[0])
            header = struct.unpack_from(HEADER_FORMAT, reply)
            status = header[3]
        if status not in (0, STATUS_MORE_PROCESSING_REQUIRED):
            raise SmbError(f"status={status:#x}")
        self._session_id = header[11]
        if command == TREE_CONNECT:
            self._tree_id = header[10]
        return reply[64:]

    def open_file(self, path, access=GENERIC_READ | GENERIC_WRITE):
        """Creates an absent file, shares all access, and returns the file ID."""
        name = path.encode("utf-16le")
        return self._call(CREATE, struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0, 2, 0, 0, access, 0, 7,
                                              3, 0x40, 120, len(name), 0, 0) + name)[64:80]

    def close_file(self, file_id):
        self._call(CLOSE, struct.pack("<HHI16s", 24, 0, 0, file_id))

    def write_range(self, file_id: bytes, offset: int, data: bytes) -> None:
        self._call(WRITE, struct.pack("<HHIQ16sIIHHI", 49, 112, len(data), offset, file_id,
                                      0, 0, 0, 0, 0) + data)

    def change_lock(self, file_id, offset, length, flags):
        self._call(LOCK, struct.pack("<HHI16sQQII", 48, 1, 0, file_id, offset, length, flags, 0))
