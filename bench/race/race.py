#!/usr/bin/env python3
"""race.py [-s secs] [-r rounds] -w interactive:64,point:16 SYSTEM[,VAR=x..] ... [-k 'A=1' -k 'A=2']
All systems are started once, and stay up. Runs go in turn."""
import argparse, os, re, subprocess, sys, time, shutil, statistics, shlex, signal
from collections import defaultdict
from pathlib import Path
HERE=Path(__file__).resolve().parent; Q=HERE.parent/"quillpay"
p=argparse.ArgumentParser(); p.add_argument("systems",nargs="+"); p.add_argument("-s",type=int,default=2); p.add_argument("-r",type=int,default=2)
p.add_argument("-w",default="interactive:64"); p.add_argument("-k",action="append"); p.add_argument("-a",type=int,default=300000)
p.add_argument("-j",type=int,default=4); p.add_argument("-v",action="store_true"); p.add_argument("--perf"); p.add_argument("--dir",default="/tmp/straight/run"); p.add_argument("--shape",default="")
p.add_argument("--stat",action="store_true"); p.add_argument("--port",type=int,default=23000)
o=p.parse_args()
def sh(*w,**k): return subprocess.run([str(x) for x in w],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,**k)
os.makedirs(o.dir,exist_ok=True); os.chmod(o.dir,0o755)
KN=f"{o.dir}/knobs"; open(KN,"w").write("NONE=0")
def procs(folder):
    for pr in Path("/proc").glob("[0-9]*"):
        try: c=(pr/"cmdline").read_text(errors="replace")
        except OSError: continue
        if m:=re.search(rf"{re.escape(folder)}/(oracle|data|coordinator)",c): yield m[1],pr
def snap(folder):
    u=defaultdict(lambda:[0,0,0])
    for role,pr in procs(folder):
        for t in pr.glob("task/*"):
            try: n=(t/"comm").read_text().strip().rstrip("0123456789- :"); v=list(map(int,(t/"schedstat").read_text().split()))
            except OSError: continue
            for i in range(3): u[f"{role[0]}.{n}"][i]+=v[i]
    return u
up=[]
def own():
    os.setsid(); open("/proc/self/autogroup","w").write(str(os.nice(0)))
def start(i,spec):
    name,*vs=spec.split(","); folder=f"{o.dir}/s{i}"; port=o.port+10*i; shutil.rmtree(folder,ignore_errors=True)
    env={k:v for k,v in os.environ.items() if not k.startswith("PG")}|dict(v.split("=") for v in vs)|{"LL_KNOBS":KN}
    if name=="pg":
        env|={"PGPASSWORD":"x"*20,"PGSSLMODE":"require"}
        up.append([Q/"postgres","stop",folder]); r=sh(Q/"postgres","start",folder,port,2,env=env)
    else:
        up.append([name,"local","stop","--dir",folder]); r=sh(name,"local","start","--dir",folder,"--port",port,*o.shape.split(),env=env)
        ex=sh(name,"local","env","--dir",folder).stdout
        env|={k:v for k,v in (w.split("=",1) for w in shlex.split(ex) if "=" in w) if k in("PGPASSWORD","PGSSLMODE","PGSSLROOTCERT")}
    if r.returncode: sys.exit(r.stdout)
    for _,pr in procs(folder):
        for _ in range(3):
            try: break
            except OSError: time.sleep(.1)
    if name=="pg":
        for f in Path(folder).glob("*/postmaster.pid"): pass
    env|={"PGUSER":"postgres","PGDATABASE":"postgres","PGHOST":"127.0.0.1","PGPORT":str(port)}
    if re.search("interactive|orm|point|pipelined|idem",o.w):
        sh("psql","-Xq","-f",Q/"schema.sql",env=env,check=True)
        sh("psql","-Xq","-c","COPY accounts FROM STDIN",input="".join(f"{i}\t1000000000\n" for i in range(1,o.a+1)),env=env,check=True)
        sh("psql","-Xq","-c","VACUUM ANALYZE accounts",env=env)
    if "sysbench" in o.w: sh(*sysbench(env),"--threads=4","prepare",env=env,check=True)
    if "tpcc" in o.w: sh(HERE/"tpcc","-warehouses",os.environ.get("WH",4),"-threads",8,"prepare",env=env,check=True)
    return spec,folder,env
def sysbench(env): return ["sysbench","oltp_read_write","--db-driver=pgsql","--pgsql-host=127.0.0.1",f"--pgsql-port={env['PGPORT']}","--pgsql-user=postgres","--pgsql-db=postgres",f"--pgsql-password={env['PGPASSWORD']}","--tables=4","--table-size=50000","--rand-type=uniform"]
def run(sysm,w,c,secs,perf=None):
    spec,folder,env=sysm
    if w=="sysbench": cmd=[*sysbench(env),f"--threads={c}",f"--time={secs}","run"]; pat=r"transactions:\s+(\d+)\s+\(([\d.]+)"
    elif w=="tpcc": cmd=[HERE/"tpcc","-warehouses",os.environ.get("WH",4),"-threads",c,"-time",f"{secs}s","run"]; pat=None
    else:
        f=Q/f"{w}.pgbench"; f=f if f.exists() else HERE/f"{w}.pgbench"
        cmd=["pgbench","-n","-M","prepared","--max-tries=100","--random-seed=rand","-f",f,"-D",f"accounts={o.a}","-c",c,"-j",min(c,o.j),"-T",secs,"-r"]; pat=r"(?s)processed: (\d+).*tps = ([\d.]+)"
    pids=",".join(pr.name for r,pr in procs(folder) if r=="coordinator")
    if perf: cmd=["perf","record","-q","-F","3000",*os.environ.get("PERF","").split(),"-o",perf,"-p",",".join(pr.name for r,pr in procs(folder)),"--",*cmd]
    elif o.stat and pids: cmd=["perf","stat","-x,","-e","instructions:u,cycles:u,cycles:k","-p",pids,"--",*cmd]
    a=snap(folder); out=sh(*cmd,env=env).stdout; b=snap(folder)
    if not pat: print(out); return 0,""
    m=re.search(pat,out)
    if not m: print(out[-100:]); return 0,""
    n=max(1,int(m[1])); d={k:[(b[k][i]-a[k][i])/n for i in range(3)] for k in b}
    g=lambda *ks:[sum(d[k][i] for k in ks if k in d)/1e3 for i in (0,1)]
    s=" ".join(f"{t}{v[0]:.0f}/{v[1]:.0f}" for t,v in [("c",g("c.clients")),("d",g("d.node")),("k",g("d.core")),("o",g("o.node"))] if v[0]>3)
    if w=="interactive" and c==64:
        l=[round(float(x)*1000) for x,t in re.findall(r"(?m)^\s+([\d.]+)\s+\d+\s+\d+\s+([A-Z]+)",out)]
        if len(l)==5: s+=f" {l[0]},{l[1]},{l[2]},{l[4]}"
    return float(m[2]),s

import json, math
ST=Path("/tmp/race-state.json"); st=json.loads(ST.read_text()) if ST.exists() else {"pg":0,"ll":0,"r":{}}
deadline=float(open("/tmp/race-began").read())+15.7*60
L="P=1 A=1 U=1000"; R="P=3 A=2 U=1000"
MATRIX=["","P=2","P=1",L,L+" C=1","P=2 C=1",R,R+" C=2",R+" C=3","P=3 A=2 U=300 C=3",L+" C=1 Y=1",R+" C=3 H=4","P=1 A=1 U=4000 C=3",L+" Y=1",L+" T=4",L+" C=1 T=4"]
I,I2,P,P2,O,S,W,M=("interactive",64),("interactive",256),("point",16),("point",256),("orm",64),("sysbench",64),("pipelined",1024),("merchant-interactive",64)
who="pg" if o.systems[0]=="pg" else "ll"; n=st[who]; st[who]+=1; ST.write_text(json.dumps(st))
score=lambda k:sum(math.log(1+statistics.mean(st["r"].get(f"{w}{k}",[0])))*(2 if w==I else 1) for w in (I,P))
best=max(MATRIX[:14],key=score); extra=["","T=3","T=5","T=8","S=1","S=2","S=3","W=300","M=1"]
if who=="pg": plan=[(w,"","pg") for w in (I,I2,P,P2,O,S)] if n%2==0 else []
elif n<2: plan=[(w,k,str(i)) for w in (I,P) for i,k in list(enumerate(MATRIX))[::1-2*n]]
elif n in(2,4): plan=[(w,f"{best} {k}",k or "best") for w in ((I,O,P,P2) if n==2 else (I,O,I2)) for k in extra if not(k[:1] in("W","M") and w[0]=="point")]
else: plan=[(w,k,t) for w in (I,I2,O,P2,S,M,W) for k,t in [("","0"),(R,"6"),(R+" C=3","8"),(best,"best")]]+[(S,"N=1","N=1")]
if os.environ.get("SHORT"): plan=plan[:2]
o.w="interactive"+",sysbench"*any(p[0]==S for p in plan)
if plan and time.time()<deadline-15:
  try:
    s=start(0,o.systems[0]); run(s,*I,2)
    last=None
    for w,k,t in plan:
        if time.time()>deadline: break
        open(KN,"w").write(k or "NONE=0"); time.sleep(.12)
        rate,d=run(s,*w,o.s)
        if who=="ll": st["r"].setdefault(f"{w}{k}",[]).append(rate)
        if w!=last: print(w[0][:3]+str(w[1]))
        last=w; print(t,round(rate),d,flush=True)
    print("pass",n,"best",MATRIX.index(best))
  finally:
    ST.write_text(json.dumps(st))
    for u in up: sh(*u)
    shutil.rmtree(o.dir,ignore_errors=True)
