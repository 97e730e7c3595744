package org.nunatak.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts on the sender's thread once the handshake has ended, which Netty's handler does only on
 * the network thread. Used by one thread at a time.
 *
 * <p>The handler still writes key updates, every 128 GiB. One that overtakes a record from here
 * fails the peer's integrity check, which closes the connection like any other network fault.
 */
final class TlsEncoder {
  private final SSLEngine engine;
  private final ChannelHandlerContext context;

  /** {@code context} belongs to the channel's {@link SslHandler}. */
  TlsEncoder(ChannelHandlerContext context) {
    this.context = context;
    engine = ((SslHandler) context.handler()).engine();
  }

  /** Returns the part of the pipeline that takes encrypted bytes. */
  ChannelOutboundInvoker getOutput() {
    return context;
  }

  /** Releases {@code plaintext} and returns its records, or null after closing the channel. */
  @Nullable ByteBuf encryptBytes(ByteBuf plaintext) {
    int recordBytes = engine.getSession().getPacketBufferSize();
    ByteBuf records = context.alloc().heapBuffer(plaintext.readableBytes() + recordBytes);
    try {
      ByteBuffer source = plaintext.nioBuffer();
      while (source.hasRemaining()) {
        records.ensureWritable(recordBytes);
        SSLEngineResult result =
            engine.wrap(source, records.nioBuffer(records.writerIndex(), records.writableBytes()));
        if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
          throw new SSLException("cannot encrypt: " + result);
        }
        records.writerIndex(records.writerIndex() + result.bytesProduced());
      }
    } catch (SSLException | RuntimeException failure) {
      records.release();
      context.pipeline().fireExceptionCaught(failure);
      return null;
    } finally {
      plaintext.release();
    }
    return records;
  }
}
