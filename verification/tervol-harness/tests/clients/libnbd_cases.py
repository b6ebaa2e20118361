"""Option and error cases of the NBD specification, through libnbd.

NBD_URI names a volume whose content is in the file EXPECTED_IMAGE. The cases keep the two equal.
"""

import errno
import os
import unittest
from urllib.parse import urlparse

import nbd

URI = os.environ["NBD_URI"]
EXPORT_NAME = urlparse(URI).path[1:]
IMAGE = os.open(os.environ["EXPECTED_IMAGE"], os.O_RDWR)
SIZE = os.fstat(IMAGE).st_size
BLOCK = 4096
ALLOCATION = nbd.CONTEXT_BASE_ALLOCATION
HOLE = nbd.STATE_HOLE | nbd.STATE_ZERO


class ClientCase(unittest.TestCase):
    def connect(self, uri=URI, contexts=(), **settings):
        handle = nbd.NBD()
        # Otherwise libnbd refuses invalid requests by itself.
        handle.set_strict_mode(0)
        for name, value in settings.items():
            getattr(handle, "set_" + name)(value)
        for context in contexts:
            handle.add_meta_context(context)
        handle.connect_uri(uri)
        self.addCleanup(lambda: handle.aio_is_ready() and handle.shutdown())
        return handle

    def assert_error(self, expected_errno, function, *arguments):
        with self.assertRaises(nbd.Error) as caught:
            function(*arguments)
        self.assertEqual(caught.exception.errnum, expected_errno, caught.exception)

    def assert_content(self, handle, offset=0, length=4 * BLOCK):
        self.assertEqual(handle.pread(length, offset), os.pread(IMAGE, length, offset))

    def write_random(self, handle, offset, length, flags=0):
        data = os.urandom(length)
        handle.pwrite(data, offset, flags)
        os.pwrite(IMAGE, data, offset)


class OptionCases(ClientCase):
    def test_list_then_info_then_go(self):
        handle = self.connect(opt_mode=True, full_info=True)
        names = []
        handle.opt_list(lambda name, description: names.append(name))
        self.assertEqual(names, [EXPORT_NAME])
        handle.opt_info()
        self.assertEqual((handle.get_size(), handle.get_canonical_export_name()), (SIZE, EXPORT_NAME))
        sizes = [handle.get_block_size(kind) for kind in (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)]
        self.assertEqual(sizes, [1, BLOCK, 32 << 20])
        handle.opt_go()
        self.assertEqual(handle.get_protocol(), "newstyle-fixed")
        self.assert_content(handle)

    def test_negotiation_continues_after_unknown_exports(self):
        handle = self.connect(opt_mode=True)
        for name in ["", "missing", "../" + EXPORT_NAME, "x" * 4096]:
            handle.set_export_name(name)
            self.assert_error(errno.ENOENT, handle.opt_info)
            self.assert_error(errno.ENOENT, handle.opt_go)
        handle.set_export_name(EXPORT_NAME)
        handle.opt_go()
        self.assert_content(handle)

    def test_abort_closes_the_connection(self):
        handle = self.connect(opt_mode=True)
        handle.opt_abort()
        self.assertTrue(handle.aio_is_closed())

    def test_export_name_without_fixed_newstyle(self):
        for flags in [0, nbd.HANDSHAKE_FLAG_NO_ZEROES]:
            handle = self.connect(handshake_flags=flags)
            self.assertEqual((handle.get_protocol(), handle.get_size()), ("newstyle", SIZE))
            self.assert_content(handle)
        with self.assertRaises(nbd.Error):
            self.connect(URI.replace("/" + EXPORT_NAME + "?", "/missing?"), handshake_flags=0)

    def test_optional_tls_continues_without_it_and_required_tls_fails(self):
        handle = self.connect(opt_mode=True, tls=nbd.TLS_ALLOW)
        handle.opt_go()
        self.assertFalse(handle.get_tls_negotiated())
        with self.assertRaises(nbd.Error):
            self.connect(tls=nbd.TLS_REQUIRE)

    def test_metadata_context_queries(self):
        for queries, is_listed in [([], True), (["base:"], True), ([ALLOCATION], True), (["other:context"], False)]:
            handle = self.connect(contexts=queries, opt_mode=True)
            names = []
            handle.opt_list_meta_context(names.append)
            self.assertEqual(ALLOCATION in names, is_listed, queries)
            handle.opt_abort()
        handle = self.connect(contexts=["other:context", ALLOCATION])
        self.assertTrue(handle.can_meta_context(ALLOCATION))
        self.assertFalse(handle.can_meta_context("other:context"))
        self.assertFalse(self.connect(contexts=["base:"]).can_meta_context(ALLOCATION))

    def test_advertised_features(self):
        handle = self.connect()
        for feature in ["flush", "fua", "trim", "zero", "fast_zero", "df", "multi_conn"]:
            self.assertTrue(getattr(handle, "can_" + feature)(), feature)
        self.assertFalse(handle.is_read_only() or handle.is_rotational() or handle.can_cache())
        handle = self.connect(contexts=[ALLOCATION], request_structured_replies=False)
        self.assertFalse(handle.can_df() or handle.can_meta_context(ALLOCATION))


class TransmissionCases(ClientCase):
    def test_errors_leave_the_connection_and_the_data_intact(self):
        for has_structured_replies in [True, False]:
            handle = self.connect(request_structured_replies=has_structured_replies)
            for expected_errno, function, *arguments in [
                (errno.EINVAL, handle.pread, 2, SIZE - 1),
                (errno.EINVAL, handle.pread, BLOCK, (1 << 64) - 1),
                (errno.EINVAL, handle.trim, 2, SIZE - 1),
                (errno.ENOSPC, handle.pwrite, b"xx", SIZE - 1),
                (errno.ENOSPC, handle.zero, 2, SIZE - 1),
                (errno.EINVAL, handle.pread, 0, 0),
                (errno.EINVAL, handle.pwrite, b"", 0),
                (errno.EINVAL, handle.pwrite, b"x", 0, 1 << 15),
                (errno.EINVAL, handle.pwrite, b"x", 0, nbd.CMD_FLAG_NO_HOLE),
                (errno.EINVAL, handle.cache, BLOCK, 0),
                (errno.ENOTSUP, handle.zero, BLOCK, 0, nbd.CMD_FLAG_FAST_ZERO | nbd.CMD_FLAG_NO_HOLE),
            ]:
                with self.subTest(function=function.__name__, arguments=arguments):
                    self.assert_error(expected_errno, function, *arguments)
            self.assert_content(handle)
            self.assert_content(handle, SIZE - BLOCK, BLOCK)

    def test_block_status_follows_writes_trims_and_zeroing(self):
        handle = self.connect(contexts=[ALLOCATION])
        self.write_random(handle, 0, 8 * BLOCK)
        handle.trim(BLOCK, BLOCK)
        handle.zero(BLOCK, 3 * BLOCK, nbd.CMD_FLAG_FAST_ZERO | nbd.CMD_FLAG_FUA)
        handle.zero(BLOCK, 5 * BLOCK, nbd.CMD_FLAG_NO_HOLE)
        for block_index in [1, 3, 5]:
            os.pwrite(IMAGE, bytes(BLOCK), block_index * BLOCK)
        for flags, expected in [(0, [BLOCK, 0, BLOCK, HOLE, BLOCK, 0, BLOCK, HOLE, 4 * BLOCK, 0]),
                                (nbd.CMD_FLAG_REQ_ONE, [BLOCK, 0])]:
            extents = []
            handle.block_status(8 * BLOCK, 0, lambda context, offset, entries, error: extents.extend(entries), flags)
            self.assertEqual(extents, expected)
        self.assert_error(errno.EINVAL, handle.block_status, 2, SIZE - 1, lambda *_: 0)
        self.assert_content(handle, 0, 8 * BLOCK)

    def test_unfragmented_read_is_one_chunk(self):
        chunks = []
        self.connect().pread_structured(
            1 << 20, 1, lambda data, offset, status, error: chunks.append((offset, len(data))), nbd.CMD_FLAG_DF)
        self.assertEqual(chunks, [(1, 1 << 20)])

    def test_writes_are_visible_on_another_connection(self):
        writer, reader = self.connect(), self.connect()
        for offset, length in [(BLOCK - 1, 2), (512, 512), (SIZE - 1, 1), (12345, 1 << 20)]:
            self.write_random(writer, offset, length, nbd.CMD_FLAG_FUA)
            reader.flush()
            self.assert_content(reader, offset, length)

    def test_disconnect_completes_earlier_writes(self):
        handle = self.connect()
        data = os.urandom(BLOCK)
        cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), index * BLOCK) for index in range(64)]
        handle.shutdown()
        self.assertTrue(all(handle.aio_command_completed(cookie) for cookie in cookies))
        os.pwrite(IMAGE, data * 64, 0)
        self.assert_content(self.connect(), 0, 64 * BLOCK)


if __name__ == "__main__":
    unittest.main()
