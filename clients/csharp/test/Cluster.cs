// Three real nodes of a game, with TLS and signed tokens. They start when a test first needs them.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Security.Cryptography.X509Certificates;
using System.Threading.Tasks;

namespace Unzoned.Tests
{
    sealed class Cluster : IDisposable
    {
        readonly string binaries = Environment.GetEnvironmentVariable("UNZONED_BINARIES") ?? throw new Exception("run this through scripts/csharp.sh");
        readonly string game;
        string? folder;

        public Cluster(string game) => this.game = game;

        public List<(string Url, int Pid)> Nodes =>
            Json.Parse(File.ReadAllText($"{Folder}/cluster.json"))["nodes"].Read().List(r => r.Value()).ConvertAll(it => ((string)it["url"]!, (int)it["pid"]));

        string Folder
        {
            get
            {
                if (folder != null) return folder;
                folder = $"{binaries}/world-{Guid.NewGuid():N}";
                Up();
                return folder;
            }
        }

        public static void Signal(int pid, string signal) => Run("/bin/sh", $"-c \"kill -{signal} {pid}\"");

        /// <summary>Starts the nodes that are not running. Players are told to move only in a world that is spread.</summary>
        public void Up(string flags = "") => Game($"cluster up --secure --dir \"{Folder}\" -- --placement even {flags}");

        public void Down() => Game($"cluster down --dir \"{Folder}\"");

        public void Operate(string arguments) => Game($"{arguments} --cluster \"{Folder}\"");

        /// <summary>It trusts the very certificates that the nodes were given.</summary>
        public Options For(string account)
        {
            var trusted = Directory.GetFiles($"{Folder}/secrets", "n?.pem").Select(file => new X509Certificate2(file).Thumbprint).ToList();
            return new Options
            {
                Urls = Nodes.ConvertAll(node => node.Url),
                MovesTo = new string[0],
                GetToken = () => Task.Run(() => Game($"token {account} --token-secret-file \"{Folder}/secrets/login.secret\"")),
                CheckCertificate = (_, certificate, _, _) => trusted.Contains(certificate!.GetCertHashString()),
            };
        }

        public void Dispose()
        {
            if (folder == null) return;
            Down();
            Directory.Delete(folder, true);
        }

        string Game(string arguments) => Run($"{binaries}/{game}", arguments);

        static string Run(string program, string arguments)
        {
            using var process = Process.Start(new ProcessStartInfo(program, arguments) { RedirectStandardOutput = true, UseShellExecute = false });
            string output = process.StandardOutput.ReadToEnd();
            process.WaitForExit();
            Assert.True(process.ExitCode == 0, $"`{program} {arguments}` failed: {output}");
            return output.Trim();
        }
    }
}
