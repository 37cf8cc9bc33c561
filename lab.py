#!/usr/bin/env python3
"""lab.py BIN 'K=V,..;bench args' ... : one line of figures for each, with CPU by thread."""
import sys,os,json,subprocess,time,glob,collections,tempfile,shutil,re
def sample(root):
    t=collections.defaultdict(lambda:[0,0,0,0])
    for p in glob.glob('/proc/[0-9]*'):
        try:
            c=open(p+'/cmdline').read()
            if 'serve' not in c or root not in c: continue
            for k in glob.glob(p+'/task/*'):
                n=re.sub(r'-?\d+$','',open(k+'/comm').read().strip()); s=open(k+'/schedstat').read().split()
                st=open(k+'/stat').read().rsplit(')',1)[1].split()
                t[n][0]+=int(s[0]); t[n][1]+=int(s[2]); t[n][2]+=int(st[12]); t[n][3]+=int(st[7])
        except OSError: pass
    return time.time(),t,int(open('/proc/stat').readline().split()[8])
def run(binary,spec):
    if spec.startswith('OLD'): binary=binary.replace('candidate','start')
    env,args=spec.split(';'); d=tempfile.mkdtemp(prefix="shell-lab-",dir=os.environ.get("LABDIR"))
    e=dict(os.environ,**dict(x.split('=') for x in env.split(',') if x))
    common=os.environ.get('COMMON','scenarios/peak-few-lists.toml --scale 0.2 --set lists.count=600000 --warm-up 4 --duration 8').split()
    dur=int(common[common.index('--duration')+1])
    out=open(d+'/out','w+')
    p=subprocess.Popen([binary,'bench',*common,'--json','--dir',d+'/c',*args.split()],env=e,stdout=out,stderr=subprocess.PIPE,text=True)
    a=b=None; tail=[]; began=time.time()
    for l in p.stderr:
        tail.append(l); w=l.split()
        if w and w[0]=='1' and not a:
            a=sample(d)
            if os.environ.get('HOOK'): subprocess.Popen(os.environ['HOOK'],shell=True,env=dict(e,D=d))
        if w and w[0]==str(dur-1) and a and not b: b=sample(d)
    p.wait(); out.seek(0)
    try: r=json.load(out)
    except Exception: print(spec,'FAILED',''.join(tail[-4:])[-400:]); shutil.rmtree(d); return
    o=r['ops']; f=lambda k:'%s %.1f/%.1f'%(k,o[k]['p50_ms'],o[k]['p99_ms']) if k in o else ''
    med=lambda k:sorted(m['ops'][k]['p99_ms'] for m in r['timeline'] if m['second']>0 and k in m['ops'])[dur//2-1]
    print('%s\n %.1fus %s %s %s medsec r%.1f e%.1f c%.1f late %.1f gen %.2f v%d err%d %ds'%(spec,r['server_cpu_us_per_op'] or 0,f('read'),f('edit'),f('claim'),med('read'),med('edit'),med('claim'),r['generator']['late_p99_ms'],r['generator']['busiest_thread'],r['violations'],sum(r['errors'].values()),time.time()-began))
    if a and b:
        s=b[0]-a[0]; rows=[(n,[(x-y)/s for x,y in zip(v,a[1][n])]) for n,v in b[1].items()]
        print(' '+' '.join('%s %.2f(k%.2f w%.1fk f%.1fk)'%(n,v[0]/1e9,v[2]/100,v[1]/1e3,v[3]/1e3) for n,v in sorted(rows,key=lambda r:-r[1][0]) if v[0]>3e7))
        print(' steal %.1f'%((b[2]-a[2])/100/s),end='')
        st=collections.defaultdict(list)
        for g in glob.glob(d+'/c/**/*.log',recursive=True)+glob.glob(d+'/c/**/log.txt',recursive=True):
            if os.path.isfile(g):
                for l in open(g,errors='ignore'):
                    if l.startswith('STALL'):
                        _,k,at,wall,cpu=l.split()
                        if a[0]-1<float(at)<b[0]+1: st[k].append((int(wall),int(cpu),round(float(at)-a[0],1)))
        print(' '+' '.join('%s x%d %s'%(k,len(v),sorted(v)[-2:]) for k,v in st.items()).replace(', ',','))
    sys.stdout.flush(); shutil.rmtree(d)
for spec in sys.argv[2:]: run(sys.argv[1],spec)
