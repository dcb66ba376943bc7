"""A blocking NVMe/TCP host, written from the specifications and without Keel's code."""

import socket
import struct

from harness import TIMEOUT_SECONDS

SUCCESS = 0x000
OPERATION_DENIED = 0x015
WRITE_PROTECTED = 0x020
INVALID_CONNECT_PARAMETER = 0x182


class ConnectError(Exception):
    """Has the status and the result of a Connect command."""


class Queue:
    """One connection. Its end raises ConnectionError."""

    def __init__(self, address, nqn, host_nqn, queue_id=0, controller_id=0xffff, *,
                 connect=socket.create_connection):
        self.socket = connect(address, TIMEOUT_SECONDS)
        try:
            self.socket.sendall(struct.pack("<BBBBI120x", 0, 0, 128, 0, 128))
            self.receive_pdu()
            data = struct.pack("<16xH238x256s256s256x", controller_id, nqn.encode(),
                               host_nqn.encode())
            status, self.controller_id, _ = self.execute(0x7f, 1, [queue_id << 16, 31], data)
            if status != SUCCESS:
                raise ConnectError(status, self.controller_id)
        except (ConnectError, ConnectionError):
            self.socket.close()
            raise

    def receive_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionResetError("the controller has closed the connection")
            data += part
        return data

    def receive_pdu(self):
        """Returns its type, and what follows the common header."""
        pdu_type, length = struct.unpack("<B3xI", self.receive_bytes(8))
        return pdu_type, self.receive_bytes(length - 8)

    def send_command(self, opcode, namespace_id=0, dwords=(), data=b"", read_size=0):
        descriptor = struct.pack("<8xI3xB", len(data) or read_size, 0x01 if data else 0x5a)
        self.socket.sendall(
            struct.pack("<BBBBI", 4, 0, 72, 72 if data else 0, 72 + len(data))
            + struct.pack("<BB2xI16x", opcode, 0x40, namespace_id) + descriptor
            + struct.pack("<6I", *dwords, *[0] * (6 - len(dwords))) + data)

    def receive_response(self):
        """Returns the status, the result and the data."""
        data = b""
        while (pdu := self.receive_pdu())[0] == 7:
            data += pdu[1][16:]
        assert pdu[0] == 5
        result, status = struct.unpack("<Q6xH", pdu[1])
        return status >> 1 & 0x7ff, result, data

    def execute(self, *arguments, **options):
        self.send_command(*arguments, **options)
        return self.receive_response()


class Host:
    """An association with one I/O queue. `target` is "nvme" of `keel volume attach --json`."""

    def __init__(self, target, host_nqn="nqn.2014-08.org.example:first"):
        arguments = (target["traddr"], int(target["trsvcid"])), target["nqn"], host_nqn
        self.admin_queue = Queue(*arguments)
        assert self.admin_queue.execute(0x7f, 0, [0, 0x14, 0x460001])[0] == SUCCESS
        self.io_queue = Queue(*arguments, 1, self.admin_queue.controller_id)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.admin_queue.socket.close()
        self.io_queue.socket.close()

    def get_size(self):
        page = self.admin_queue.execute(0x06, 1, read_size=4096)[2]
        return struct.unpack_from("<Q", page)[0] << page[130]

    def write(self, sector, data):
        """Returns the status."""
        return self.io_queue.execute(0x01, 1, [sector, 0, len(data) // 512 - 1], data)[0]

    def read(self, sector, size=512):
        """Returns the status and the data."""
        return self.io_queue.execute(0x02, 1, [sector, 0, size // 512 - 1], read_size=size)[::2]
