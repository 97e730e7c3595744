package org.nunatak.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.NestedEncoding;
import org.nunatak.runtime.Since;
import org.nunatak.runtime.Tag;

/**
 * Describes everything that has a derived codec, with one line for each type and RPC method. It
 * finds the calls of {@link Codecs#of} and of the factories of {@link RpcMethod} in the bytecode,
 * so a new file or message needs no registration.
 */
final class EncodedLayouts {
  private static final String PACKAGE_PREFIX = "org.nunatak.";
  private static final Pattern TEST_CLASS_URL =
      Pattern.compile("(/test|/test-classes|-tests\\.jar!)/org/nunatak/");

  private final SortedMap<String, String> layoutsByName = new TreeMap<>();

  private EncodedLayouts() {}

  static SortedMap<String, String> describeProgram() throws IOException {
    EncodedLayouts stored = new EncodedLayouts();
    EncodedLayouts messages = new EncodedLayouts();
    for (ClassPath.ClassInfo info :
        ClassPath.from(EncodedLayouts.class.getClassLoader()).getAllClasses()) {
      if (info.getName().startsWith(PACKAGE_PREFIX)
          && !info.getName().equals(RpcMethod.class.getName())
          && !TEST_CLASS_URL.matcher(info.url().toString()).find()) {
        for (MethodModel method : ClassFile.of().parse(info.asByteSource().read()).methods()) {
          method.code().ifPresent(code -> scanCalls(code, stored, messages));
        }
      }
    }
    stored.layoutsByName.putAll(messages.layoutsByName);
    return stored.layoutsByName;
  }

  private static void scanCalls(CodeModel code, EncodedLayouts stored, EncodedLayouts messages) {
    List<Instruction> instructions =
        code.elementStream()
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList();
    for (int index = 0; index < instructions.size(); index++) {
      if (instructions.get(index) instanceof InvokeInstruction call) {
        String target = call.owner().asSymbol().displayName() + "." + call.name();
        if (target.equals("Codecs.of")) {
          stored.addType(getClassLiteral(instructions.get(index - 1), code), true);
        } else if (target.startsWith("RpcMethod.of")) {
          messages.addMethod(
              getMethodName(instructions.get(index - 3), code),
              getClassLiteral(instructions.get(index - 2), code),
              getClassLiteral(instructions.get(index - 1), code));
        }
      }
    }
  }

  /** In a concatenated name, {@code *} stands for each variable part. */
  private static String getMethodName(Instruction instruction, CodeModel code) {
    return instruction instanceof InvokeDynamicInstruction concatenation
        ? concatenation.bootstrapArgs().getFirst().toString().replace('\1', '*')
        : getLiteral(instruction, code).toString();
  }

  private static ConstantDesc getLiteral(Instruction instruction, CodeModel code) {
    checkState(
        instruction instanceof ConstantInstruction,
        "the arguments of Codecs.of and RpcMethod.of must be literals in %s",
        code.parent().flatMap(MethodModel::parent).orElseThrow().thisClass().asInternalName());
    return ((ConstantInstruction) instruction).constantValue();
  }

  private static Class<?> getClassLiteral(Instruction instruction, CodeModel code) {
    String descriptor = ((ClassDesc) getLiteral(instruction, code)).descriptorString();
    return MethodType.fromMethodDescriptorString(
            "()" + descriptor, EncodedLayouts.class.getClassLoader())
        .returnType();
  }

  private void addMethod(String name, Class<?> requestType, Class<?> responseType) {
    layoutsByName.put(
        "method " + name, formatType(requestType) + " -> " + formatType(responseType));
    addType(requestType, false);
    addType(responseType, false);
  }

  private void addType(Type type, boolean isStored) {
    if (type instanceof ParameterizedType parameterized) {
      addType(parameterized.getRawType(), isStored);
      Stream.of(parameterized.getActualTypeArguments())
          .forEach(nested -> addType(nested, isStored));
    } else if (type instanceof Class<?> rawType) {
      if (rawType.isArray()) {
        addType(rawType.getComponentType(), isStored);
      } else if (rawType.getName().startsWith(PACKAGE_PREFIX)
          && rawType != NestedEncoding.class
          && layoutsByName.putIfAbsent(formatType(rawType), describeLayout(rawType)) == null) {
        addNestedTypes(rawType, isStored);
      }
    }
  }

  private void addNestedTypes(Class<?> type, boolean isStored) {
    if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        // A file is not encoded for a version, so it would get the component before the
        // finalization.
        Since since = component.getAnnotation(Since.class);
        checkState(
            !isStored || since == null || !since.ignorable(),
            "the component %s of the stored type %s cannot be ignorable",
            component.getName(),
            type.getName());
        addType(component.getGenericType(), isStored);
      }
    } else if (!type.isEnum()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        checkState(
            !isStored || subtype.isInterface() || subtype.isAnnotationPresent(Tag.class),
            "the stored subtype %s needs a @Tag",
            subtype.getName());
        addType(subtype, isStored);
      }
    }
  }

  private static String describeLayout(Class<?> type) {
    List<String> supertypes =
        Stream.of(type.getInterfaces())
            .filter(Class::isSealed)
            .map(EncodedLayouts::formatType)
            .toList();
    String tag = type.isInterface() ? "" : "tag %04x ".formatted(Codecs.getTag(type));
    String prefix =
        describeSince(type)
            + (supertypes.isEmpty() ? "" : tag + "of " + String.join(" of ", supertypes) + " ");
    if (type.isEnum()) {
      return prefix
          + "enum "
          + Stream.of(type.getFields())
              .filter(Field::isEnumConstant)
              .map(field -> describeSince(field) + field.getName())
              .toList();
    } else if (type.isRecord()) {
      return prefix
          + "record "
          + Stream.of(type.getRecordComponents()).map(EncodedLayouts::describeComponent).toList();
    }
    return prefix + "sealed";
  }

  private static String describeComponent(RecordComponent component) {
    return describeSince(component)
        + formatType(component.getGenericType())
        + " "
        + component.getName();
  }

  private static String describeSince(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? "" : "@Since(%d) ".formatted(since.value());
  }

  /** The result has no space, so that {@code ", "} only separates components. */
  private static String formatType(Type type) {
    // The two have the same encoding.
    Type encodedType = type.equals(NestedEncoding.class) ? byte[].class : type;
    return encodedType.getTypeName().replace(PACKAGE_PREFIX, "").replaceAll("java\\.\\w+\\.| ", "");
  }
}
