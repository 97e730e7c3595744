package org.nunatak.server.protocol;

import com.google.common.net.MediaType;
import com.google.common.primitives.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.FileUpload;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import io.netty.handler.codec.http.multipart.InterfaceHttpData;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.server.http.HttpException;

/** Splits a {@code multipart/form-data} body into its files. */
final class MultipartBody {
  record Part(String fileName, String contentType, byte[] content) {}

  private MultipartBody() {}

  static List<Part> parseParts(MediaType contentType, byte[] body) throws IOException {
    checkComplete(contentType, body);
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/", Unpooled.wrappedBuffer(body));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType.toString());
    HttpPostMultipartRequestDecoder decoder = null;
    try {
      decoder = new HttpPostMultipartRequestDecoder(new DefaultHttpDataFactory(false), request);
      List<Part> parts = new ArrayList<>();
      for (InterfaceHttpData data : decoder.getBodyHttpDatas()) {
        if (!(data instanceof FileUpload file)) {
          throw new HttpException(400, "part " + data.getName() + " has no filename");
        }
        parts.add(new Part(file.getFilename(), file.getContentType(), file.get()));
      }
      if (parts.isEmpty()) {
        throw new HttpException(400, "the multipart body has no file");
      }
      return parts;
    } catch (DecoderException e) {
      throw new HttpException(400, "the multipart body is malformed: " + e.getMessage());
    } finally {
      if (decoder != null) {
        decoder.destroy();
      }
    }
  }

  /** The decoder would silently drop a last part that is cut short. */
  private static void checkComplete(MediaType contentType, byte[] body) {
    List<String> boundaries = contentType.parameters().get("boundary");
    if (boundaries.size() != 1
        || Bytes.indexOf(
                body, ("\n--" + boundaries.getFirst() + "--").getBytes(StandardCharsets.US_ASCII))
            < 0) {
      throw new HttpException(400, "the multipart body has no closing boundary");
    }
  }
}
