import { type ExtensionContext, workspace } from "vscode";
import { LanguageClient } from "vscode-languageclient/node";

export async function activate(context: ExtensionContext): Promise<void> {
  const command = workspace.getConfiguration("cdg").get<string>("path", "cdg");
  const client = new LanguageClient("cdg", { command, args: ["lsp"] }, { documentSelector: [{ scheme: "file" }] });
  context.subscriptions.push(client);
  await client.start();
}
