// Compares JSON values with the TypeScript definitions in the installed package of Binance's SDK.
import { fileURLToPath } from "node:url";
import ts from "typescript";

const path = fileURLToPath(import.meta.resolve("@binance/derivatives-trading-usds-futures")).replace(/mjs$/, "d.mts");
const program = ts.createProgram([path], { target: ts.ScriptTarget.ES2023, module: ts.ModuleKind.NodeNext, types: [] });
const checker = program.getTypeChecker();

const getDeclaredType = (name) =>
  checker.getTypeAtLocation(program.getSourceFile(path).statements.find((node) => node.name?.text === name));

/** Returns the possible types of the reply or event of a method of the SDK's class `className`. */
export function listPayloadTypes(className, methodName) {
  let node = getDeclaredType(className).getProperty(methodName).valueDeclaration.type;
  while (node.typeArguments) [node] = node.typeArguments;
  const type = checker.getTypeFromTypeNode(node);
  return className === "WebsocketAPIConnection"
    ? listAlternatives(type).map((reply) => getFieldType(reply, "result"))
    : [type];
}

const listAlternatives = (type) => (type.isUnion() ? type.types : [type]);
const getFieldType = (type, name) => checker.getTypeOfSymbol(type.getProperty(name));

/**
 * Returns the differences of `value` from the closest of `types`, each as a field's path after a sign: "-" if the field is
 * missing, "+" if Binance does not define it, and "!" if it has another type. An empty array, which hides its type, is "?".
 */
export function listDifferences(value, types, path = "") {
  const candidates = types
    .flatMap(listAlternatives)
    .filter((type) => hasSameKind(value, type))
    .map((type) => compareContent(value, type, path));
  return candidates.sort((first, second) => first.length - second.length)[0] ?? [`!${path}`];
}

function hasSameKind(value, type) {
  if (value === null || typeof value !== "object") {
    return type.isStringLiteral()
      ? type.value === value
      : checker.typeToString(checker.getBaseTypeOfLiteralType(type)) === typeof value;
  }
  const isStructured = Boolean(type.flags & (ts.TypeFlags.StructuredType | ts.TypeFlags.NonPrimitive));
  // The events of the user data stream are a union that the literal type of "e" discriminates.
  const eventName = (type.getProperty("e") && getFieldType(type, "e").value) ?? value.e;
  return isStructured && eventName === value.e && Array.isArray(value) === Boolean(type.getNumberIndexType());
}

function compareContent(value, type, path) {
  if (typeof value !== "object") return [];
  if (Array.isArray(value)) {
    const differences = value.flatMap((element) => listDifferences(element, [type.getNumberIndexType()], path));
    return value.length === 0 ? [`?${path}`] : [...new Set(differences)];
  }
  const names = new Set([...type.getProperties().map(({ name }) => name), ...Object.keys(value)]);
  return [...names].flatMap((name) => {
    const fieldPath = path ? `${path}.${name}` : name;
    if (!(name in value)) return [`-${fieldPath}`];
    return type.getProperty(name)
      ? listDifferences(value[name], [getFieldType(type, name)], fieldPath)
      : [`+${fieldPath}`];
  });
}
