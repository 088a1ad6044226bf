#!/usr/bin/env python3
"""lab BINARY SPEC...; a SPEC is like d=4,c=8,n=1024+2048,j=12,s=idempotent+guarded:16,ENV=x. Steady-state window only."""
import sys,os,subprocess as sp,tempfile,time,re,threading
from pathlib import Path
from collections import Counter
B=Path(os.environ.get("BENCH",Path(__file__).resolve().parent)); sys.path.insert(0,str(B))
import logins,usage
PORT=int(os.environ.get("PORT",7410))
def snap(folder,pid):
    c=Counter()
    for role,p in [*usage.nodes_in(folder),("p",Path(f"/proc/{pid}"))]:
        try:
            for i,(n,s) in enumerate(eval(Path(folder).with_name(f"labstat.{p.name}").read_text())): c[f"L{role[0]}{i}",3,p.name]=n; c[f"L{role[0]}{i}",4,p.name]=s
        except OSError: pass
        for t in p.glob("task/*"):
            try: n=(t/"comm").read_text().strip().rstrip("0123456789- "); r,w,k=map(int,(t/"schedstat").read_text().split())
            except OSError: continue
            key=role[0]+"."+n.replace("rocksdb:","")[:3] if role[0] not in "op" else role[0]
            for i,v in enumerate((r,w,k)): c[key,i,t.name]=v
    return c
def one(binary,spec):
    o=dict(d="",c="",n="1024",j="12",s="idempotent",a="4000000",t="5",k="1")|dict(x.split("=",1) for x in spec.split(",") if x)
    env=os.environ|{k:v.replace(";",",") for k,v in o.items() if k.isupper()}|{"LAB_D":o["d"],"LAB_C":o["c"]}
    with tempfile.TemporaryDirectory(dir=o.get("dir")) as d:
        env["TMPDIR"]=d
        f=d+"/system"
        try:
            sp.run([binary,"local","start","--dir",f,"--port",str(PORT),"--coordinators",o["k"]],env=env,check=True,stdout=sp.DEVNULL,timeout=90)
            e=os.environ|logins.of_local_cluster(binary,f)|dict(PGUSER="postgres",PGDATABASE="postgres",PGHOST="127.0.0.1",PGPORT=str(PORT))
            sp.run([B/"quillpay/measure","--load","--accounts",o["a"],"--seconds","2","--clients","32",f"127.0.0.1:{PORT}"],env=e,capture_output=True,timeout=400)
            print("#",spec)
            for s in o["s"].split("+"):
              name,_,depth=s.partition(":"); depth=int(depth or 1)
              for stem in (name,name.split("-")[0]):
                  if (B/f"quillpay/{stem}.sql").exists(): sp.run(["psql","-Xqf",B/f"quillpay/{stem}.sql"],env=e,capture_output=True); break
              text=(B/f"quillpay/{name}.pgbench").read_text()
              if depth>1: text="\\startpipeline\n"+re.sub(r"\\(start|end)pipeline\n","",text)*depth+"\\endpipeline\n"
              Path(d,"s").write_text(text)
              for n in o["n"].split("+"):
               for j in o["j"].split("+"):
                n1=int(n)//min(depth,8); T=int(o["t"]); stop=threading.Event()
                for l in Path(d).glob("log*"): l.unlink()
                def audit():
                    while not stop.wait(float(o.get("au",1))): sp.run(["psql","-Xc","select sum(balance) from accounts"],env=e,capture_output=True)
                threading.Thread(target=audit,daemon=True).start()
                p=sp.Popen(f"pgbench -n -M prepared --max-tries=100 --random-seed=rand -f {d}/s -D accounts={o['a']} -c {n1} -j {j} -T {T+10+n1//100} -P 1 -l --log-prefix={d}/log --sampling-rate=0.05".split(),env=e,stdout=sp.DEVNULL,stderr=sp.PIPE,text=True)
                rates=[];a=b=None;hook=None
                for line in p.stderr:
                    m=re.search(r"([\d.]+) tps",line)
                    if "random seed" in line: continue
                    if not m: print(line[:100].strip()); break
                    rates.append(float(m[1])*depth)
                    if len(rates)==2:
                        a=snap(f,p.pid);t0=time.time()
                        if "HOOK" in os.environ: hook=sp.Popen(os.environ["HOOK"],shell=True,env=e|{"PIDS":",".join(x[1].name for x in usage.nodes_in(f)),"F":f})
                    if len(rates)==2+T: b=snap(f,p.pid);t1=time.time();break
                p.kill();p.wait();stop.set()
                if hook: hook.wait()
                if not b: continue
                r=sum(rates[2:])/T;N=r*(t1-t0);u=Counter()
                for (k,i,_),v in (b-a).items(): u[k,i]+=v
                lat=sorted(int(w[2]) for l in Path(d).glob("log*") for x in l.read_text().splitlines()[50:-1] if (w:=x.split())[2].isdigit()) or [0]
                ks=sorted({k for k,_ in u if u[k,0]/N>3500})
                print(f"{s[:4]}{depth} n{n1} j{j} {r/1e3:.0f}k p{lat[len(lat)//2]/1e3:.0f}/{lat[len(lat)*99//100]/1e3:.0f} ={sum(v for (k,i),v in u.items() if i==0 and k!='p')/N/1e3:.0f}",*(f"{k}{u[k,0]/N/1e3:.0f}/{u[k,1]/N/1e3:.0f}/{max(v for (x,i,_),v in (b-a).items() if (x,i)==(k,0))/(t1-t0)/1e7:.0f}%" for k in ks),*(f"{dict(Lc0='all',Lc1='prep',Lc2='dec',Lc3='ord',Ld4='dsync',Lo4='osync').get(k,k)}{u[k,4]/u[k,3]/1e3:.1f}"+(f"x{u[k,3]/N*100:.1f}%" if k=="Lc3" else "") for k,i in sorted(u) if i==3),f"sw{sum(v for (k,i),v in u.items() if i==2)/N:.1f}",flush=True)
                time.sleep(1)
        finally: sp.run([binary,"local","stop","--dir",f],capture_output=True)
for spec in sys.argv[2:]: one(os.path.abspath(sys.argv[1]),spec)
