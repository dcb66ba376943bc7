"""Restores a backup as docs/reference/bucket-format.md describes it, without any code of Keel."""

import hashlib
import hmac
import io
import json
import struct

from cryptography.hazmat.primitives.ciphers.aead import AESGCM


def read_array(stream, element_format):
    count, = struct.unpack("<Q", stream.read(8))
    size = struct.calcsize(element_format)
    return list(struct.iter_unpack(element_format, stream.read(count * size)))


class BucketReader:
    def __init__(self, get_object, secret):
        self.get_object = get_object
        self.master_key = hashlib.sha256(secret.encode()).digest()

    def open_object(self, key):
        data = self.get_object(key)
        key_id = hmac.digest(self.master_key, b"key id", "sha256")[:4]
        assert struct.unpack_from("<8sI4s", data) == (b"KEELBUCK", 1, key_id)
        cipher = AESGCM(hmac.digest(self.master_key, data[:48], "sha256"))
        return io.BytesIO(cipher.decrypt(bytes(12), data[48:], key.encode()))

    def read_volume(self, backup_id, member_index=0):
        member = json.load(self.open_object(f"backups/{backup_id}"))["members"][member_index]
        directory = f"volumes/{member['lineage_id']}"
        index = self.open_object(f"{directory}/indexes/{member['index_id']}")
        size_bytes, segment_count = struct.unpack("<QQ", index.read(16))
        contents = bytearray(size_bytes)
        for _ in range(segment_count):
            index.read(24)
            for writer_id, pack_id, _ in read_array(index, "<QQQ"):
                pack = self.open_object(f"{directory}/packs/{writer_id:016x}-{pack_id:016x}")
                for offset, length in read_array(pack, "<QQ"):
                    contents[offset:offset + length] = bytes(length)
                for offset, length in read_array(pack, "<QQ"):
                    contents[offset:offset + length] = pack.read(length)
        return contents
